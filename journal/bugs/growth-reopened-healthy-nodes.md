# A growth or a takeover stopped every healthy replica of a host

**Found by:** the runs on six separate servers, and the independent test of resharding.

**Symptom.** A growth from 48 to 60 shards without a fault refused 678,108 purchases, left 14 shards with three current replicas, and ended all open snapshots.
The repair of a dead server first lowered the redundant shards from 24 to 15.

**Cause.** A store could not lower its memory budget, so each node handed over and reopened its files, although most used a twentieth of the new budget. The third hand-over of a shard had only cold successors.
One machine hid this: the nodes counted all loopback hosts as one machine, and the controller counted each by itself, so it never asked for a lower budget.

**Fix.** `DiskStore.LowerMemory` [shrinks in place](../memory-budget.md#lowering-a-budget-in-place), and the reopening is deleted. The controller calls all nodes in one round, also during a pause. Both count by `node.GetMachineName`.
A node of an earlier build would still reopen, so it gets no call. Cost: a growth or a move to its host waits until the upgrade has restarted it. A replacement does not wait.

**Tests.** `TestFullStoreShrinksInPlace`, `TestRandomWritesSurviveRepeatedShrinks`, `TestNodeLowersItsMemoryBudgetForMoreNodes`, `TestGrowthWaitsForTheUpgradeOfANodeThatWouldReopen`, `TestControllerAndNodesCountTheSameNodesOfAMachine`.
`TestAllBudgetsAreLoweredInOneRoundDespiteAPauseAndADeadPeer` replaces `TestPausedGrowthWaitsForLowerMemoryBudgets`. The controller's model now has hosts that are not loopback addresses.
