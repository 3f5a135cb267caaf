# GetOutcome did not wait for an attempt in a lock queue

**Found by** an independent test of the transaction protocol.

**Symptom.** A second after a `Commit` had begun to wait for a row's lock, `GetOutcome` said `not_found`. The commit then succeeded.

**Cause.** The lookup waited only for a holder of the outcome row. A request gets all its locks at once, so a queued one does not hold that row.

**Fix and cost.** The lookup also waits while a request is in that row's queue, for one more probe of the lock table. An attempt that loads rows, or takes a contended lock last, is in no queue, so the coordinator counts it in the row's entry until its verdict.

**Open.** The shard of a hot key or a large value coordinates an attempt, and contacts the ID's shard only once it has its own locks. Until then the lookup says `not_found`, which is not final. Asking every shard would make a lookup fail with any of them, and locking the ID first would make a waiter of a hot key hold locks on another shard. Neither was built.

**Test.** `TestOutcomeLookupWaitsForAQueuedAttempt` and `TestOutcomeLookupWaitsForAnAttemptThatTakesItsLocksLast`. `TestOutcomeLookupWaitsForAnAttemptQueuedAtAnotherCoordinator` shows the open case, and is expected to fail.
