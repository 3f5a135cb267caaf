# GetOutcome did not wait for an attempt in a lock queue

**Found by** an independent test of the transaction protocol.

**Symptom.** A second after a `Commit` had begun to wait for a row's lock, `GetOutcome` said `not_found`. The commit then succeeded.

**Cause.** The lookup waited only for a holder of the outcome row. A request gets all its locks at once, so a queued one does not hold that row.

**Fix and cost.** The lookup also waits while a request is in that row's queue, for one more probe of the lock table. An attempt that loads rows, or takes a contended lock last, is in no queue, so the coordinator counts it in the row's entry until its verdict.

**Another coordinator.** The shard of a hot key or a large value prepares the ID's shard only once it has its own locks. Asking every shard would make a lookup fail with any of them, and locking the ID first would make a waiter hold locks on another shard. So the coordinator *announces* a waiting transaction to the ID's shard, at once and then every 100 ms, and withdraws that on a refusal. An announcement locks nothing, and expires after 1 s. My first version kept sending them to a crashed leader, because only a shard with unfinished work is probed. The cost is that message, which is new in protocol 5. An attempt whose announcements are lost looks like a request that is still in the network.

**A new leader.** An independent test of that fix noted that a lookup can reach the next leader of the ID's shard before the announcement does. On real processes, 5 of 6 lookups did. A lookup without an outcome now makes a new leader
ask all shards to repeat theirs, and none of 6 did. The cost is a wait for their answers, or until 1 s into the term if a shard is silent. If the failed leader was the coordinator itself, the attempt has ended, and `not_found` can precede the client's next copy of the request.

**Test.** The tests named `TestOutcomeLookup*`, and the mutations `lookup-ignores-announcements` and `new-leader-lacks-announcements`.
