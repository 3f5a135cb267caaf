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
		name: "answer-before-commit", promise: 1, path: "internal/core/txn/attempt.go",
		original:    "\tc.log.respondAfterBatch(t.replyTo, &response)",
		replacement: "\tc.sendResponse(t.replyTo, &response)",
	},
	{
		name: "vote-before-prepare-is-durable", promise: 2, path: "internal/core/txn/participant.go",
		original:    "if v.kind.canDecideOutcome() {",
		replacement: "if v.kind.canDecideOutcome() && v.kind != votePrepared {",
	},
	{
		name: "reveal-decision-before-it-is-durable", promise: 2, path: "internal/core/txn/coordinator.go",
		original:    "case c.log.isApplied(d.group.batch):",
		replacement: "default:",
	},
	{
		name: "acknowledge-decision-at-once", promise: 2, path: "internal/core/txn/participant.go",
		original:    "p.log.sendAfterBatch(from, p.scratch, lazyFlushDelay)",
		replacement: "p.sender.Send(from, p.scratch)",
	},
	{
		name: "forget-decisions-at-first-acknowledgement", promise: 2, path: "internal/core/txn/decision.go",
		original:    "d.group.unacknowledgedCount--; d.group.unacknowledgedCount == 0",
		replacement: "d.group.unacknowledgedCount--; d.group.unacknowledgedCount == len(d.group.deliveries)-1",
	},
	{
		name: "release-prepared-lock-on-timeout", promise: 2, path: "internal/core/txn/participant.go",
		original:    "p.locks.SetDoubt(&b.locks, doubt)",
		replacement: "if doubt != kv.RefusalNone { b.abortBranch(); continue }",
	},
	{
		name: "new-leader-forgets-locks", promise: 2, path: "internal/core/txn/leader.go",
		original:    "l.participant.restoreBranch(recordIndex(index), records)",
		replacement: "l.log.open.data = appendRecord(l.log.open.data, recordForget, recordIndex(index), nil); l.log.scheduleBatch(0)",
	},
	{
		name: "deposed-coordinator-presumes-abort", promise: 2, path: "internal/core/txn/coordinator.go",
		original:    "case id.getTerm() > c.term:",
		replacement: "case false:",
	},
	{
		name: "apply-repeated-prepare", promise: 4, path: "internal/core/txn/participant.go",
		original:    " || b.voteTimestamp > result.timestamp",
		replacement: "",
	},
	{
		name: "participant-never-asks", promise: 3, path: "internal/core/txn/participant.go",
		original:    "if p.peers.isResendDue(coordinator, b.queryTime) {",
		replacement: "if coordinator == nil {",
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
		original:    "if v.kind.canDecideOutcome() {",
		replacement: "if v.kind.canDecideOutcome() && v.kind != voteFailed {",
	},
	{
		name: "scan-ignores-prepared-writer", promise: 1, path: "internal/core/txn/scan.go",
		original:    "return step.Kind.IsWrite() &&",
		replacement: "return false &&",
	},
	{
		name: "new-leader-forgets-staged-values", promise: 2, path: "internal/core/txn/staging.go",
		original:    "isUsed[staged.recordIndex] = true",
		replacement: "isUsed[staged.recordIndex] = false",
	},
	{
		name: "staged-value-replaces-later-write", promise: 1, path: "internal/core/txn/staging.go",
		original:    "bytes.Equal(staged.value, row.Value)",
		replacement: "!bytes.Equal(nil, row.Value)",
	},
	{
		name: "backup-misses-late-delta", promise: 1, path: "internal/core/txn/cut.go",
		original:    "write.ApplyTo(&row, timestamp)",
		replacement: "",
	},
	{
		name: "cut-ignores-prepared-writer", promise: 2, path: "internal/core/txn/cut.go",
		original:    "return b.voteTimestamp <= cut.timestamp",
		replacement: "return false",
	},
	{
		name: "cut-opens-before-its-rows", promise: 2, path: "internal/core/txn/cut.go",
		original:    "\tt.log.sealBatch()\n",
		replacement: "",
	},
	{
		name: "wound-is-ignored", promise: 3, path: "internal/core/txn/attempt.go",
		original:    "if !t.isBlocked() {",
		replacement: "if true {",
	},
	{
		name: "lease-never-expires", promise: 3, path: "internal/core/txn/read.go",
		original:    "r.now+f.holdTimes.getContendedLease(r.now, f.abortCount)\n\tif f.deadline = r.now + getLease(f.abortCount);",
		replacement: "never\n\tif f.deadline = never;",
	},
}
