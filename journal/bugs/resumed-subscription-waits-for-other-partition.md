# A resumed Go subscription waits for another partition's shard

**Found by** a review of [the fix for healthy partitions](healthy-partition-stopped-in-outage.md).

**Symptom.** While a shard of another partition is reachable but has no leader, the Go SDK's `Subscribe` with a cursor and `feed read --cursor` wait for their whole timeout. They then succeed.

**Cause.** `OpenFeed` waits for an answer or a failure of every shard before it checks that the cursor's partition has answered.

**Fix.** With a cursor, `OpenFeed` gives the shards of other partitions 250 ms, and its own the whole timeout. If the answers do not suffice, it asks all shards again for the remaining time, so a slow shard still yields the error for a deleted feed or an invalid cursor.
This replaces the servers' first attempt of 250 ms. On real processes `feed read --cursor` takes 0.3 s instead of 10 s.

**Cost.** If another partition's shard is slower than that, the opening does not notice that it lacks the feed. Each read still verifies the feed on the partition's own shards.

**Tests.** `TestResumedFeedDoesNotWaitForALeaderlessShardOfAnotherPartition` and `TestResumedFeedWaitsForASlowShardToReportADeletion`.
