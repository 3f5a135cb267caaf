# One order in another format stopped the accounting example permanently

**Found by:** independent test of the manual and the examples.

**Symptom.** After a payment of the Java or Node.js example, it exited with `parse order` at every start, and counted no later order.

**Cause.** It returned the error of `rail.ParseOrder`, so its cursor never passed that transaction.

**Fix.** It logs the key, and counts it in the ledger's `skipped_count`.

**Test.** `TestLedgerCountsEachOrderOnceThroughFailures`.
