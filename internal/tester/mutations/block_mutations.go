package main

const blockPath, blockChargePath = "internal/core/txn/escrow/block.go", "internal/core/txn/escrow/charge.go"

var blockMutations = []definition{
	{
		name: "block-is-overspent", promise: 2, path: blockChargePath, detectors: []*detector{simulatorDetector},
		original:    "lock.GetMagnitude(delta) <= b.units-b.takenUnits && ",
		replacement: "",
	},
	{
		name: "block-is-spent-before-its-vote", promise: 2, path: blockChargePath, detectors: []*detector{simulatorDetector},
		original:    "table.findBlock(shard, operation, blockOpen)",
		replacement: "table.findBlock(shard, operation, blockRequested)",
	},
	{
		name: "block-serves-both-directions", promise: 2, path: blockPath, detectors: []*detector{simulatorDetector},
		original:    " && b.isDecrease == (addition.Number < 0)",
		replacement: "",
	},
	{
		name: "block-serves-any-operation", promise: 1, path: blockChargePath, detectors: []*detector{simulatorDetector},
		original:    "operation.Kind != kv.OperationAdd",
		replacement: "operation.Kind != kv.OperationAdd && false",
	},
	{
		name: "block-replaces-validation", promise: 1, path: "internal/core/txn/commit/escrow.go", detectors: []*detector{simulatorDetector},
		original:    " || t.hasReadsOn(shard)",
		replacement: "",
	},
	{
		name: "block-closes-with-reservations", promise: 2, path: blockPath, detectors: []*detector{simulatorDetector},
		original:    "if b.chargeCount > 0 {",
		replacement: "if false {",
	},
	{
		name: "recovery-spends-no-block", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "settleCharges(&attempt.charges, &result)",
		replacement: "settleCharges(&attempt.charges, &protocol.DecisionResult{})",
	},
	{
		name: "recovery-delivers-reserved-block", promise: 2, path: "internal/core/txn/commit/manager.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "!features.Escrow.RestoreUsages(protocol.RecordIndex(index), body)",
		replacement: "true",
	},
	{
		name: "recall-wounds-no-reservation", promise: 6, path: blockPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "table.manager.WoundChargers(b.id)",
		replacement: "",
	},
	{
		name: "block-in-recovery-is-never-in-doubt", promise: 6, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "\ttable.updateBlockDoubts()\n",
		replacement: "",
	},
	{
		name: "block-logs-only-its-first-addition", promise: 2, path: blockChargePath, detectors: []*detector{simulatorDetector},
		original:    "table.log.ReplaceRecord(protocol.RecordDecision, b.recordIndex, table.Scratch)",
		replacement: "",
	},
	{
		name: "open-block-is-presumed-aborted", promise: 2, path: "internal/core/txn/commit/coordinator.go", detectors: []*detector{simulatorDetector},
		original:    "case c.features.Escrow.HandleQuery(",
		replacement: "case isWound && c.features.Escrow.HandleQuery(",
	},
	{
		name: "block-vote-does-not-advance-clock", promise: 1, path: blockPath, detectors: []*detector{simulatorDetector},
		original:    "table.log.AdvanceClock(timestamp)",
		replacement: "",
	},
	{
		name: "block-usage-spans-a-barrier", promise: 1, path: blockChargePath, detectors: []*detector{simulatorDetector},
		original:    "== timestamp/wire.BarrierAlignment",
		replacement: "<= timestamp",
	},
	{
		name: "intent-omits-reservations", promise: 2, path: "internal/core/txn/commit/intent.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "t.getCommitOutcome(t.intent.ownVote), t.charges",
		replacement: "t.getCommitOutcome(t.intent.ownVote), nil",
	},
	{
		name: "block-never-expires", promise: 3, path: "internal/core/txn/leader.go", detectors: []*detector{simulatorDetector},
		original:    "l.blocks.SweepBlocks()",
		replacement: "",
	},
	{
		name: "block-counts-as-one-addition", promise: 1, path: "internal/core/lock/table.go", detectors: []*detector{simulatorDetector},
		original:    "row.Version.DeltaCount += w.usage.Count",
		replacement: "row.Version.DeltaCount++",
	},
	{
		name: "barrier-read-undoes-a-whole-block", promise: 1, path: "internal/core/lock/read.go", detectors: []*detector{simulatorDetector},
		original:    "return w.usage.Delta, w.usage.Count",
		replacement: "return w.claim.delta, w.usage.Count",
	},
	{
		name: "scan-ignores-blocks", promise: 1, path: "internal/core/txn/commit/writers.go", detectors: []*detector{simulatorDetector},
		original:    "b.locks.IsHolding() && isSelected(b)",
		replacement: "b.locks.IsHolding() && !b.locks.IsBlock && isSelected(b)",
	},
}
