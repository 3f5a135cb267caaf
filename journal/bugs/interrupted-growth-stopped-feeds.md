# An interrupted growth stopped feeds, snapshots and backups

**Found by** the independent test of the operator's reports.

**Symptom.** After SIGINT to `cluster reshard`, between the old shard's new epoch and the activation of the added one, readers of all shards waited until the command was repeated. `cluster status` showed a healthy cluster.

**Cause.** Without agents only the command sends these steps, and it returned between two rounds.

**Fix.** After an interruption or its timeout, the command continues a change of the members for up to 10 s. `status` warns while a member lacks the latest epoch, and names the command.

After SIGKILL or a crash of its machine in those rounds, [the nodes finish the change](killed-reshard-blocked-feeds.md).

**Test.** `TestInterruptedGrowthActivatesTheShardThatItHasAdmitted` in `internal/ops/cluster`.
