# Node.js and Python subscriptions above 16 starved

**Found by** an independent test of the clients: 24 `subscribe` iterators of one client, on a quiet cluster.

**Symptom.** About 6 of them failed as `overloaded` after 10 s.

**Cause.** Both clients loop over `ReadFeed`, which keeps one of a server's 16 subscriptions for a second. A further caller could wait only for a `Subscribe` stream, so its retry had to arrive between two calls of another.

**Fix.** Up to 64 callers wait in order of arrival, for 5 s or half of their timeout. The same script has no failure.

**Regression.** Waiters evict suspended subscriptions at once, and a [scan for late entries](feed-reader-buffers-backlog.md) can take several calls. The first fix exempted two, and a review found that 20 consumers of such a backlog then evicted each other forever.
Now a subscription that is behind its present keeps its reservation for 1 s, and its next call passes the waiters. That excludes a new one that has returned transactions, because its caller may alternate between servers.
It also excludes one that has read all records: a second review found that 16 consumers behind an in-doubt transaction renewed their reservations for the whole outage.
A third review found that 16 slow consumers of an ordinary backlog excluded all others, and that four consumers of a prefix that alternated between servers took 49 s for 400 calls, since each empty batch left a reservation.
So a reservation also requires progress that the cursor does not record: a scan for late entries, up to the end of its skipped pages, or a call that did not advance the cursor. The excluded consumer then has no error, and the 400 calls take 7 s on a loaded machine.

**Cost.** 16 consumers of an in-doubt transaction's backlog exclude others until one has passed it. Above 16 consumers, most calls [outside a backlog](read-feed-backlog-evicted-after-each-call.md) open a new subscription, which asks every shard, and on a quiet feed each further 16 add a second of latency.

**Tests.** `TestOnlyProgressBeyondTheCursorNeedsAReservation`, `TestReaderIsScanningOnlyInTheBacklogOfALateEntry`, `TestReadFeedCallersAboveTheLimitWaitForASubscription`, `TestSubscriptionIsCaughtUpOnlyAtTheEndOfItsBacklog` and `TestReservedSubscriptionPassesTheWaitersUntilItsTimeout`.
