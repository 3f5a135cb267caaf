# A feed consumer with a stale shard count waited for another partition's shard

**Found by** the independent test of the core.

**Symptom.** After a growth, the first resumption of a healthy partition at an older node took 2.2 s instead of 250 ms while another partition's shard was paused.

**Cause.** `OpenFeed` derived the required shards once, from the stale count. A cursor with more partitions was then invalid, so every shard was required, also after the client had learned the count.

**Fix.** Each round derives the required shards from the cursor, and a listing restarts at the first answer that shows a stale map.

**Test.** `TestResumedFeedWithStaleShardCountDoesNotWaitForAnotherPartition`.
