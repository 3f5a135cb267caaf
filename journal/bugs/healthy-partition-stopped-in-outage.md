# A consumer of a healthy partition stopped during the outage of another

**Found by** an independent test of the clients.

**Symptom.** A Node.js client read a row of a shard without a majority. Its subscription of another partition then delivered 3 or 4 of 20 commits, and failed.

**Cause.** The refusal moved the client to another node, which had to open a new subscription at the cursor. That needed an answer from every shard. So did a `Subscribe` stream that had yielded, and a restarted consumer.

**Fix.** `OpenFeed` still asks every shard. With a cursor it succeeds if those of the cursor's partition have answered. A partition has the transactions that its shards coordinate,
and a coordinator's answer is at or above each commit that it has acknowledged, so `reached_present` stays true. The same script delivers 20 of 20.

A review found that a reachable shard without a leader still delayed each opening until its timeout. So [such a shard gets 250 ms](resumed-subscription-waits-for-other-partition.md).

**Limit.** Without a cursor a subscription needs every shard.

**Test.** `TestFeedResumesAtItsCursorDuringAnOutageOfAnotherPartition`.
