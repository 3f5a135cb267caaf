# More than 16 `ReadFeed` consumers of a backlog evicted each other

**Found by** an independent test of [the queue of callers](read-feed-callers-starved.md), which caused it.

**Symptom.** At a round trip of 60 ms, 24 consumers needed 35 s for a backlog of 24 MB on 8 shards. Before that queue they needed 9 s.

**Cause.** After each call a waiter evicted the subscription, with the pages that it had fetched from all shards. Another eviction order cannot help: while callers wait, only subscriptions that have just been suspended can be evicted.

**Fix.** A subscription that advances through a backlog has a time slice of 500 ms after its first batch, in which its calls pass the waiters. The slice shrinks in proportion above 16 waiters.
Between two calls it is reserved for only half of the duration of its first read, so a slow consumer, or one that alternates between servers, excludes nobody for long.

Time until the last consumer reached the present, in one run each on a shared machine, without errors:

| Round trip | Consumers | Before | After |
|---|---|---|---|
| 60 ms | 24 | 36.9 s | 5.8 s |
| 60 ms | 40 | 60.0 s | 9.9 s |
| 60 ms | 76 | 58% after 60 s | 23.0 s |
| 300 ms | 24 | 37% after 60 s | 29.0 s, and 16 s before the queue |
| 0 | 24 | 7.6 s | 6.8 s |
| 60 ms | 24 that alternate between two servers | 24.7 s | 24.8 s |
| 60 ms | 40 that alternate between two servers | 30.8 s | 34.0 s |

**Cost.** The last row. A waiter can also wait about 500 ms longer, besides the calls that end those slices.

**Tests.** `TestBacklogConsumersAboveTheLimitShareSubscriptionsInTimeSlices` and `TestTimeSliceOfAnAbsentCallerEndsAfterHalfOfItsFirstRead`.
