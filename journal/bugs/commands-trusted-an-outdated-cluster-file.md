# Commands trusted a cluster file from before a growth

**Found by** the independent test of resharding.

**Symptom.** With a copy of `cluster.yaml` from before a growth, `remove-hosts` exited 0 and left all replicas of the added shard on the removed machines. `cluster status` then reported a healthy cluster.

**Cause.** Only `reshard` and `migrate` compared the file with the shards' logs.

**Fix.** `Monitor.CheckTopology` is the [one check](../topology-authority.md) of `up`, `restart`, `add-hosts`, `remove-hosts`, `cancel-moves`, `replace-host`, `force-rejoin`, `finalize`, `reshard` and `migrate`. `adopt` and `status` use its rules.
A change of the hosts also refuses an unfinished resharding, and repeats the check before it succeeds. A controller whose catalog lacks a shard of the logs alerts and changes nothing.
`status` no longer calls a shard healthy whose three replicas were created again, empty, from the file of its growth.

**Cost.** One more poll of all nodes at the end of `finalize`, of a change of the hosts, and of an `up` that found no leader at first.

**Test.** `TestCommandsRefuseAFileFromBeforeAGrowth` in `internal/ops/cluster`, `TestShardingFollowsOnlyTheChangeOfItsOwnGoal` and `TestJoiningGroupThatOwnsSlotsIsRecreated`.
