# A removed host kept the admin token

**Found by:** the independent test of a ticketing backend.

**Symptom.** After `remove-hosts`, the released machine still had `admin.token`, `write.token` and `read.token`, which the cluster accepted.

**Cause.** Its agent deleted only the node key.

**Fix.** It deletes the three role files too. A directory with the CA key is an operator's, and keeps all of them.

**Test.** `TestRemovedHostDeletesItsTokenFiles`.
