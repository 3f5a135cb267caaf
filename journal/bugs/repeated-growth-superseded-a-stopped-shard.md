# The file of a repeated growth superseded a stopped shard

**Found by:** a review of the check of cluster files.

**Symptom.** An operator cancelled a growth and began it again, while another copy of the file finished the first one. If all three replicas of the added shard were down, the operator's file started an empty group with a higher generation.

**Cause.** Only a replica of the admitted group could refute the file.

**Fix.** If the added shard has slots and none of its replicas answers as a member, commands and nodes ask the leader of shard 0 for its generations. They refuse the file if all three are below that of the file's growth.
Cost: a node whose file has a repeated growth also polls shard 0 at its start. The logs do not record the admitted generation, so the file still passes while shard 0 has no leader.

**Tests.** `TestFileOfARepeatedGrowthSupersedesNoStoppedShard`. `TestFileOfAnAdmittedRepeatedGrowthStartsItsStoppedShard` checks that the right file passes.
`TestKnownIssueFileOfARepeatedGrowthPassesWithoutALeader` is expected to fail. A follower's generations were considered as evidence, and rejected: one that restarts with an outdated file knows only the earlier group, so it would refuse the right file while the cluster cannot start without it.
