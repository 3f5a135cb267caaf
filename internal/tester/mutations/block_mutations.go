package main

const blockPath = "internal/core/txn/block.go"

var blockMutations = []mutation{
	{
		name: "block-is-overspent", promise: 2, path: blockPath, needsOnlySimulator: true,
		original:    "lock.GetMagnitude(delta) <= b.units-b.spentUnits && ",
		replacement: "",
	},
	{
		name: "block-is-spent-before-its-vote", promise: 2, path: blockPath, needsOnlySimulator: true,
		original:    "table.findBlock(shard, operation, blockOpen, lastState)",
		replacement: "table.findBlock(shard, operation, blockRequested, lastState)",
	},
	{
		name: "block-serves-both-directions", promise: 2, path: blockPath, needsOnlySimulator: true,
		original:    " && b.isDecrease == (addition.Number < 0)",
		replacement: "",
	},
	{
		name: "block-serves-any-operation", promise: 1, path: blockPath, needsOnlySimulator: true,
		original:    "operation.Kind != kv.OperationAdd || ",
		replacement: "",
	},
	{
		name: "block-replaces-validation", promise: 1, path: blockPath, needsOnlySimulator: true,
		original:    " || t.hasReadsOn(shard)",
		replacement: "",
	},
	{
		name: "closed-block-needs-no-late-prepare", promise: 2, path: blockPath, needsOnlySimulator: true,
		original:    "return t.pendingVoteCount == 0",
		replacement: "return true",
	},
	{
		name: "block-logs-only-its-first-addition", promise: 2, path: blockPath, needsOnlySimulator: true,
		original:    "c.log.replaceRecord(recordDecision, b.recordIndex, c.scratch)",
		replacement: "",
	},
	{
		name: "open-block-is-presumed-aborted", promise: 2, path: "internal/core/txn/coordinator.go", needsOnlySimulator: true,
		original:    "case c.blocks.handleQuery(from.GetShard(), id, isWound):",
		replacement: "case isWound && c.blocks.handleQuery(from.GetShard(), id, isWound):",
	},
	{
		name: "block-vote-does-not-advance-clock", promise: 1, path: blockPath, needsOnlySimulator: true,
		original:    "c.log.advanceClock(v.timestamp)",
		replacement: "",
	},
	{
		name: "block-usage-spans-a-snapshot", promise: 1, path: blockPath, needsOnlySimulator: true,
		original:    "!= timestamp/wire.SnapshotAlignment",
		replacement: "> timestamp",
	},
	{
		name: "block-is-used-in-one-round", promise: 2, path: "internal/core/txn/intent.go", needsOnlySimulator: true,
		original:    " && !t.canOmitPrepare()",
		replacement: "",
	},
	{
		name: "block-never-expires", promise: 3, path: "internal/core/txn/leader.go", needsOnlySimulator: true,
		original:    "l.coordinator.blocks.sweepBlocks()",
		replacement: "",
	},
	{
		name: "block-counts-as-one-addition", promise: 1, path: "internal/core/lock/table.go", needsOnlySimulator: true,
		original:    "row.Version.DeltaCount += w.usage.Count",
		replacement: "row.Version.DeltaCount++",
	},
	{
		name: "snapshot-read-undoes-a-whole-block", promise: 1, path: "internal/core/lock/read.go", needsOnlySimulator: true,
		original:    "return w.usage.Delta, w.usage.Count",
		replacement: "return w.claim.delta, w.usage.Count",
	},
	{
		name: "scan-ignores-blocks", promise: 1, path: "internal/core/txn/scan.go", needsOnlySimulator: true,
		original:    "b.locks.IsHolding() && isSelected(b)",
		replacement: "b.locks.IsHolding() && !b.locks.IsBlock && isSelected(b)",
	},
}
