# A feed skipped a recovered transaction without operations

**Found by:** independent test of the clients.

**Symptom.** After the coordinator's leader was killed, 27 of 6,628 read-only `Transact` calls were committed, but in no feed and no continuous backup.

**Cause.** An intent's nil operations mean that the shard recorded no feed. Until a leader had encoded any operation, its buffer was nil, and so was an empty list.

**Fix.** An empty list is never nil. Cost: none.

**Test.** `TestFeedHasARecoveredTransactionWithoutOperations`.
