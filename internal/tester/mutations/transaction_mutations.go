package main

var transactionMutations = []mutation{
	{
		name: "snapshot-forgets-prepares", promise: 2, path: "internal/core/txn/state.go",
		original:    "buffer = appendRecord(buffer, content.kind,",
		replacement: "if content.kind == recordPrepare { content.kind = recordForget }; buffer = appendRecord(buffer, content.kind,",
	},
	{
		name: "snapshot-forgets-decisions", promise: 2, path: "internal/core/txn/state.go",
		original:    "buffer = appendRecord(buffer, content.kind,",
		replacement: "if content.kind == recordDecision { content.kind = recordForget }; buffer = appendRecord(buffer, content.kind,",
	},
	{
		name: "answer-before-commit", promise: 1, path: "internal/core/txn/coordinator.go",
		original:    "\tl.respondAfterBatch(t.caller, &response)",
		replacement: "\tl.sendResponse(t.caller, &response)",
	},
	{
		name: "vote-before-prepare-is-durable", promise: 2, path: "internal/core/txn/participant.go",
		original:    "if v.kind <= voteDuplicate {",
		replacement: "if v.kind <= voteDuplicate && v.kind != votePrepared {",
	},
	{
		name: "reveal-decision-before-it-is-durable", promise: 2, path: "internal/core/txn/decision.go",
		original:    "case l.log.isApplied(d.batch):",
		replacement: "default:",
	},
	{
		name: "acknowledge-decision-at-once", promise: 2, path: "internal/core/txn/participant.go",
		original:    "l.sendAfterBatch(from, l.scratch, lazyFlushDelay)",
		replacement: "l.sender.Send(from, l.scratch)",
	},
	{
		name: "release-prepared-lock-on-timeout", promise: 2, path: "internal/core/txn/participant.go",
		original:    "l.locks.SetDoubt(&p.locks, doubt)",
		replacement: "if doubt != kv.RefusalNone { p.abort(); continue }",
	},
	{
		name: "new-leader-forgets-locks", promise: 2, path: "internal/core/txn/leader.go",
		original:    "l.restorePart(recordSlot(slot), content.body)",
		replacement: "l.log.open.data = appendRecord(l.log.open.data, recordForget, recordSlot(slot), nil); l.scheduleBatch(0)",
	},
	{
		name: "deposed-coordinator-presumes-abort", promise: 2, path: "internal/core/txn/decision.go",
		original:    "case id.getTerm() > l.term:",
		replacement: "case false:",
	},
	{
		name: "apply-repeated-prepare", promise: 4, path: "internal/core/txn/participant.go",
		original:    " || p.voteTimestamp > result.timestamp",
		replacement: "",
	},
	{
		name: "participant-never-asks", promise: 3, path: "internal/core/txn/participant.go",
		original:    "if coordinator.isResendDue(l.now, p.queryTime) {",
		replacement: "if false {",
	},
	{
		name: "record-only-commits", promise: 3, path: "internal/core/txn/write.go",
		original:    `if request.OutcomeKey != "" {`,
		replacement: `if request.OutcomeKey != "" && result.isCommitted {`,
	},
	{
		name: "hash-omits-operations", promise: 4, path: "internal/core/format/request.go",
		original:    "scratch = codec.AppendList(scratch[:0], operations, AppendOperation)",
		replacement: "scratch = codec.AppendCount(scratch[:0], len(operations))",
	},
	{
		name: "read-from-deposed-leader", promise: 1, path: "internal/core/txn/read.go",
		original:    "needsBatch := 0, f.isConfirmed",
		replacement: "needsBatch := 0, false",
	},
	{
		name: "reject-on-deposed-leader", promise: 5, path: "internal/core/txn/participant.go",
		original:    "if v.kind <= voteDuplicate {",
		replacement: "if v.kind <= voteDuplicate && v.kind != voteFailed {",
	},
	{
		name: "scan-ignores-prepared-writer", promise: 1, path: "internal/core/txn/scan.go",
		original:    "return step.Kind.IsWrite() &&",
		replacement: "return false &&",
	},
	{
		name: "backup-misses-late-delta", promise: 1, path: "internal/core/txn/backup.go",
		original:    "write.ApplyTo(&row, timestamp)",
		replacement: "",
	},
	{
		name: "wound-is-ignored", promise: 3, path: "internal/core/txn/coordinator.go",
		original:    "if !t.isBlocked() {",
		replacement: "if true {",
	},
	{
		name: "lease-never-expires", promise: 3, path: "internal/core/txn/read.go",
		original:    "if l.now < f.deadline {",
		replacement: "if l.now < f.deadline || f.locks.IsHolding() {",
	},
}
