# An added shard reported the accepted loss of a removed one

**Found by** the independent test of resharding.

**Symptom.** After the removal of a shard that had accepted a loss, `cluster status` and the metrics showed that loss for every shard that was added later, which could page the operator.

**Cause.** The terms of a new group must exceed those of removed groups, and the high bits of a term are its recovery epoch.

**Fix.** The first checkpoint of such a shard starts the recovery epoch at timestamp 0, which no loss does. A node reports no recovery epoch while that is its current one. The previous release reads the record.

**Limit.** A replica with an empty disk reports the recovery epoch of its term until it has the shard's state.

**Test.** `TestAddedShardTellsAnInheritedRecoveryEpochFromALoss` in `internal/tester/scenarios`.
