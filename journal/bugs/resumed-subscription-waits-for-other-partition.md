# A resumed Go subscription waits for another partition's shard (open)

**Found by** a review of [the fix for healthy partitions](healthy-partition-stopped-in-outage.md).

**Symptom.** While a shard of another partition is reachable but has no leader, the Go SDK's `Subscribe` with a cursor and `feed read --cursor` wait for their whole timeout. They then succeed.

**Cause.** `OpenFeed` waits for an answer or a failure of every shard before it checks that the cursor's partition has answered.

**Not fixed.** No fix was tried. An early return would always skip two checks that use the other shards: that the feed is on all of them, and that the cursor is not above the highest clock. The servers' first attempt of 250 ms would, in the SDK, add a failed attempt for each distant client, and skip those checks for a shard that is merely slow.

**Test.** `TestKnownIssueResumedFeedWaitsForALeaderlessShardOfAnotherPartition` is expected to fail.
