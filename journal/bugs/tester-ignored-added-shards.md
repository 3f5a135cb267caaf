# The tester ignored the nodes of added shards

**Found by** the independent test of the tester's verdicts.

**Symptom.** A node of an added shard crashed, and `puckett run --cluster` passed: with a cluster file from before the growth, and with a growth during the run.

**Cause.** The run's monitor did not follow the groups, and the comparison of processes stopped at the shorter list of nodes.

**Fix and cost.** The monitor follows the groups. Once a second the run asks one node of each host for them, and reads the first status of each added node. An added node without a status makes the run inconclusive. Making every growth inconclusive would need no polling, but no correct cluster could then pass one. A restart before that first status, so within about a second of the node's start, is still missed.

**Tests.** `TestRunFollowsAddedShards`, `TestNodeOfAnAddedShardWithoutAStatusIsUnchecked`.
