# Two concurrent reshardings made a deleted shard a member

**Found by** the independent test of resharding.

**Symptom.** A shrink and a growth ran with two copies of `cluster.yaml`. The growth admitted the shard that the shrink was deleting, and snapshots and backups then failed permanently.

**Cause.** Only the lock of one directory excluded a second command, and a growth was decided by the groups in its own file.

**Fix.** [The log of the highest member decides](../topology-authority.md) each change. A command without a goal in its file refuses while a shard migrates or has retired, and each round compares the file with the logs.

**Cost.** A growth takes one more round, of 200 ms without agents. The empty nodes of a growth that has lost the race run until `cluster down`.

**Test.** `TestMembershipRefusesAGrowthAfterAConcurrentRetirement`, with the mutations `growth-bypasses-the-highest-member` and `retired-shard-accepts-a-growth`, and `TestReshardingOfAnotherFileIsRefused`.
`TestMembershipActivatesAShardAboveAllClocks` delayed shard 1 and expected shard 0 to log the epoch first, which can no longer happen. The two shards have swapped parts, and the test still detects its three mutations.
