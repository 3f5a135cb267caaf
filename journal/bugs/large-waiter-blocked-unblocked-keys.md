# One large lock waiter delayed large writers of another row

**Found by:** independent test of [an earlier fix](lock-waiters-blocked-unrelated-rows.md).

**Symptom.** Beside small commits, a transaction of 200 kB waited for an abandoned lock. Twelve concurrent writes of 20 kB to another row took 3 s.

**Cause.** They briefly waited for each other, so they joined the queue for contended keys. That queue advanced only with capacity for all waiters, even when their own key had none left.

**Fix and cost.** After a waiter has ended, a queued transaction that needs no blocking key passes the others, under the limits for a new arrival. That takes a scan of the queue, with one map lookup for each entry.

**The same in the client.** A session has at most 8 MiB of unanswered large commits at a shard. If they all waited for a lock, its other large commits to that shard waited too.
The leader now reports each large waiter with the hash of its blocking key. The session takes it out of that window, and retains further commits only for a key whose waiters have 8 MiB.

**Attempt.** Without the window, the test's unrelated commit passed 50 and 100 waiters of 200 kB, but behind 400 it was refused as `overloaded`. One session could then also fill its connection's send queue of 32 MiB ahead of its small commits, and `TestSmallCommitsDoNotWaitBehindBulkCommits` failed. The window stays.

**Tests.** `TestLargeWritersOfAnUnblockedKeyPassThoseOfABlockedKey`, and `TestLargeWaitersDelayNoOtherLargeCommitOfTheirClient`.
