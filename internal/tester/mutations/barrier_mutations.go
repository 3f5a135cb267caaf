package main

const barrierPath, barrierReadPath = "internal/core/txn/barrier.go", "internal/core/txn/barrier_read.go"

var barrierMutations = []mutation{
	{
		name: "barrier-read-defers-no-decision", promise: 1, path: barrierPath, needsOnlySimulator: true,
		original:    "; isCovered {",
		replacement: "; isCovered && false {",
	},
	{
		name: "cut-defers-no-decision", promise: 1, path: barrierPath, needsOnlySimulator: true,
		original:    "request.Method != wire.MethodBarrierReadArm",
		replacement: "request.Method == wire.MethodBarrierArm || wire.IsReaderCut(request.CutTimestamp)",
	},
	{
		name: "snapshot-defers-no-decision", promise: 1, path: barrierPath, needsOnlySimulator: true,
		original:    "request.Method != wire.MethodBarrierReadArm",
		replacement: "request.Method != wire.MethodBarrierReadArm && !wire.IsReaderCut(request.CutTimestamp)",
	},
	{
		name: "restore-point-defers-no-decision", promise: 1, path: barrierPath, needsOnlySimulator: true,
		original:    "request.Method != wire.MethodBarrierReadArm",
		replacement: "request.Method == wire.MethodCutArm",
	},
	{
		name: "barrier-survives-its-deferral-timeout", promise: 1, path: barrierPath, needsOnlySimulator: true,
		original:    "if table.now >= b.deadline {",
		replacement: "if table.now >= b.deadline && b.deferralStart != never {\nb.keyHashes, b.coversAllKeys, b.deferralStart, b.deadline, table.hasChanged = nil, false, never, table.now+time.Second, true\n} else if table.now >= b.deadline {",
	},
	{
		name: "barrier-is-released-without-batch", promise: 1, path: barrierPath,
		original:    "table.log.respondAfterBatch(",
		replacement: "table.sendResponse(",
	},
	{
		name: "barrier-read-ignores-deferred-decision", promise: 1, path: intentPath,
		original:    "t.decisionTimestamp != 0 &&",
		replacement: "false &&",
	},
	{
		name: "feed-resolves-past-deferred-decision", promise: 1, path: barrierPath, needsOnlySimulator: true,
		original:    "min(resolved, d.timestamp-1)",
		replacement: "max(resolved, d.timestamp-1)",
	},
	{
		name: "barrier-read-ignores-prepared-writer", promise: 1, path: barrierReadPath,
		original:    "isBranch && b.voteTimestamp <= read.barrier.timestamp",
		replacement: "isBranch && false",
	},
	{
		name: "barrier-read-keeps-later-delta", promise: 1, path: barrierReadPath,
		original:    "row.Counter -= record.delta",
		replacement: "",
	},
	{
		name: "barrier-read-keeps-later-put", promise: 1, path: barrierReadPath,
		original:    "row = *record.previousRow",
		replacement: "",
	},
	{
		name: "barrier-read-reveals-an-unlogged-decision", promise: 1, path: barrierReadPath,
		original:    "r.log.isApplied(lastDecisionBatch)",
		replacement: "true",
	},
	{
		name: "barrier-read-trusts-an-abort", promise: 1, path: barrierReadPath,
		original:    "r.log.isApplied(r.participant.lastAbortBatch)",
		replacement: "true",
	},
	{
		name: "barrier-read-ends-before-confirmation", promise: 1, path: "internal/core/session/barrier/read.go",
		original:    "if c.timestamp != 0 {",
		replacement: "if true {",
	},
	{
		name: "write-ties-with-barrier", promise: 1, path: "internal/core/txn/batch.go",
		original:    "timestamp%wire.BarrierAlignment == 0",
		replacement: "false",
	},
}
