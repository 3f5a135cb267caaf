# A growth before `finalize` would have ended the rollback

**Found by:** the independent test of resharding, from the code.

**Symptom.** With format 7, an added shard would have started with that format in a cluster of format 6, so the previous release could not have opened it.

**Cause.** Its first checkpoint had the format of the build that planned it.

**Fix.** It has the lowest format that the other shards report. Its nodes take that from the checkpoint, and then follow `active-format` like all others.

**Test.** `TestRuleGrowthKeepsTheFormatOfTheCluster`, the mutation `new-group-has-the-latest-format`, and the growth in `TestUpgradeWithAgents`.
