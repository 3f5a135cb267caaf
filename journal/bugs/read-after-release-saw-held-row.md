# A read after `ReleaseHold` returned the row that the release deletes

**Found by:** the independent test of the clients.

**Symptom.** In Go's `Transact`, a function could commit a value that it had computed from the row of a held put that it had just released.

**Cause.** The reversal compared whole versions, and that of a fetched row also has the cluster's ID.

**Fix.** It compares the timestamp and the count of additions.

**Test.** `TestReadAfterAReleaseLacksTheHeldRow`.
