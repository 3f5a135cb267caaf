# A disk without files records a lowered `shard_count` in the upgrade from format 1

**Found by** an independent test of the [fix for empty directories of format 1](new-disk-recorded-lowered-shard-count.md).

**Symptom.** The two intact hosts refused the count. A host without `data/` recorded it, and then refused the corrected file. Its directories have no rows, and deleting them repairs it.

**Cause.** Without files of format 1 there is no migration, so the node creates its log with the count of `cluster.yaml`.

**Open.** No fix was attempted. The node cannot distinguish this start from any other on an empty disk, so a fix must make every such start wait for peers before it creates its log. That changes disk replacement, moves and the recovery of a lost shard, which is riskier than the bug.

**Test.** `TestDiskWithoutFilesRecordsNoLoweredShardCount`, expected to fail.
