# A followed shrink could leave an unusable file

**Found by** the independent test of followed shrinks. It affected no row.

**Symptom.** A host with the file of a growth runs `up` while one shard has no leader, after the other hosts have deleted the removed group. Once the cluster has recovered, `up`, `reshard` and `reshard --cancel` time out on that group.
Separately, after a cancelled growth and a shrink, `status` with the operator's file misses the next growth.

**Cause.** Without all leaders, `follow_shrink.go` saved the shrink as a goal, so the file never counted as outdated again, and the goal needed the leader of a deleted group. In the second case `ComputeNextGeneration` counted the epoch of the shrink as the admission of the cancelled groups.

**Fix.** A host deletes a removed group only with the final file of the shrink, and its nodes then report the groups of that file. Such a report now ends the shrink without all leaders, and makes a file that still has the goal outdated. An objection of the removed group's leader overrides it.
The goal remains for the case without such a report, because no surviving file could otherwise accept a loss.
A single later epoch with fewer shards than a growth has cannot be its admission, so it counts as a cancellation and a shrink.

**Cost.** A command whose file is in the last step of a shrink sends one more request to each host.

**What remains.** A cancelled growth and two shrinks have the same slot map as a finished growth and one shrink. If no host has received a file since that growth, `next_generation` is still too low. An exact value would have to be in the logs.
The retired leader of the former highest member would show that no epoch has admitted the growth. But a growth that is cancelled before any host has its file leaves no trace, so that was not built.
A file that is two epochs behind is also refused while all replicas of a member are down: that shard may have been removed and added again.
`TestKnownIssueShrinksAfterACancelledGrowthGiveALowNextGeneration` and `TestKnownIssueFileOfAGrowthDoesNotFollowAShrinkDuringAnOutage` are expected to fail.

**Tests.** `TestGoalOfAShrinkEndsOnceTheNodesHaveItsFinalFile` in `internal/ops/cluster`, and `TestNextGenerationCountsEachRemovalAfterAGrowth` in `internal/net/clusterfile`.
