package main

const barrierPath, barrierReadPath = "internal/core/txn/barrier/barrier.go", "internal/core/txn/barrier/read.go"

var barrierMutations = []definition{
	{
		name: "barrier-read-defers-no-decision", promise: 1, path: barrierPath,
		original:    "; isCovered {",
		replacement: "; isCovered && false {",
	},
	{
		name: "cut-defers-no-decision", promise: 1, path: barrierPath, detectors: []*detector{simulatorDetector},
		original:    "request.Method != wire.MethodBarrierReadArm",
		replacement: "request.Method == wire.MethodBarrierArm || wire.IsReaderCut(request.CutTimestamp)",
	},
	{
		name: "full-barrier-defers-no-decision", promise: 1, path: barrierPath, detectors: []*detector{simulatorDetector},
		original:    "request.Method != wire.MethodBarrierReadArm",
		replacement: "request.Method != wire.MethodBarrierReadArm && !wire.IsReaderCut(request.CutTimestamp)",
	},
	{
		name: "restore-point-defers-no-decision", promise: 1, path: barrierPath, detectors: []*detector{simulatorDetector},
		original:    "request.Method != wire.MethodBarrierReadArm",
		replacement: "request.Method == wire.MethodCutArm",
	},
	{
		name: "barrier-survives-its-deferral-timeout", promise: 1, path: barrierPath, detectors: []*detector{simulatorDetector},
		original:    "if table.Now >= b.deadline {",
		replacement: "if table.Now >= b.deadline && b.deferralStart != env.Never {\nb.keyHashes, b.coversAllKeys, b.deferralStart, b.deadline, table.hasChanged = nil, false, env.Never, table.Now+time.Second, true\n} else if table.Now >= b.deadline {",
	},
	{
		name: "barrier-is-released-without-batch", promise: 1, path: barrierPath,
		original:    "table.log.RespondAfterBatch(",
		replacement: "table.SendResponse(",
	},
	{
		name: "barrier-read-ignores-deferred-decision", promise: 1, path: "internal/core/txn/commit/writers.go",
		original:    "t.decisionTimestamp != 0 &&",
		replacement: "false &&",
	},
	{
		name: "feed-resolves-past-deferred-decision", promise: 1, path: barrierPath, detectors: []*detector{simulatorDetector},
		original:    "min(resolved, d.timestamp-1)",
		replacement: "max(resolved, d.timestamp-1)",
	},
	{
		name: "barrier-read-ignores-prepared-writer", promise: 1, path: "internal/core/txn/commit/writers.go",
		original:    "isBranch && b.voteTimestamp <= timestamp",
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
		original:    "r.log.IsApplied(lastDecisionBatch)",
		replacement: "true",
	},
	{
		name: "barrier-read-trusts-an-abort", promise: 1, path: barrierReadPath,
		original:    "r.manager.AreAbortsDurable()",
		replacement: "true",
	},
	{
		name: "barrier-read-ends-before-confirmation", promise: 1, path: "internal/core/session/barrier/read.go",
		original:    "if c.timestamp != 0 {",
		replacement: "if true {",
	},
	{
		name: "write-ties-with-barrier", promise: 1, path: "internal/core/txn/protocol/timestamp.go",
		original:    "timestamp%wire.BarrierAlignment == 0",
		replacement: "timestamp%wire.BarrierAlignment == 0 && false",
	},
}
