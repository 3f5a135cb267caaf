# A partition of one hot row's shard can stop the sales of another (open)

**Found by:** independent history check.

**Symptom.** Journeys fetched and bought two hot rows on two shards. With one shard cut off, purchases of the other row were refused `in_doubt` until the partition ended.

**Cause.** A transaction has one coordinator. The other hot row's shard prepares an exclusive lock for it, and sees the same messages whether the coordinator has committed or aborted.

**Fix.** None yet. Another choice of coordinator only moves the exposure: a third shard strands both rows. Ending the doubt needs the decision on a majority of several shards, as in Paxos Commit, which adds records to every such commit; that was not tried. Additions without a read take no exclusive lock, and strand only their own units.

**Test.** `TestPartitionOfOneHotRowLeavesAnotherOnSale`, as an expected failure.
