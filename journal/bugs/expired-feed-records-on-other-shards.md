# An expired feed keeps recording on other shards (open)

**Found by:** independent check of client histories.

**Symptom.** After shard 0 exceeded `--max-bytes`, `feed list` said `expired`, but shard 1 recorded 50 further transactions and kept them until `feed delete`. Erasure does not reach such records.

**Cause.** Each shard decides the expiry of its own copy of the feed.

**Effect on consumers.** Each read checks the expiry on its shard. On real processes, the partition of shard 0 failed with the expiry error, and that of shard 1 delivered exactly its 50 transactions in order.

**Not fixed.** No fix was attempted. It needs a new message between shards with retries across leader changes, and so a new protocol version. The records are limited by `--max-bytes`, and the warning tells the operator to delete the feed. The manual now describes expiry for each shard.

**Test.** `TestKnownIssueExpiredFeedRecordsOnOtherShards`, an expected failure.
