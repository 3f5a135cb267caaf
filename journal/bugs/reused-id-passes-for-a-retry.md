# Without a fingerprint, a reused ID can pass for a retry (open)

**Found by:** review of the documented limits.

**Symptom.** A `Transact` that adds 200 under the ID of one that added 100 is answered `committed`, as a duplicate, and is not applied.

**Cause.** A true retry runs its function on other rows, and so may write anything. Without a fingerprint, only the keys of the first read identify the transaction.

**Fix.** None exists: the two cases send the same messages. Requiring a fingerprint would break every program that omits it.

**Test.** `TestAnotherTransactionWithTheSameFirstKeysIsAMismatch`, as an expected failure.
