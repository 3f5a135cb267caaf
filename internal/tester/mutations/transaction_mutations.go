package main

var transactionMutations = []definition{
	{
		name: "new-leader-lacks-announcements", promise: 3, path: "internal/core/txn/read/reader.go",
		original:    " || !r.manager.RecoverAnnouncements()",
		replacement: "",
	},
	{
		name: "state-transfer-forgets-prepares", promise: 2, path: "internal/core/txn/batchlog/state.go",
		original:    "buffer = protocol.AppendRecord(buffer, content.Kind,",
		replacement: "if content.Kind == protocol.RecordPrepare { content.Kind = protocol.RecordForget }; buffer = protocol.AppendRecord(buffer, content.Kind,",
	},
	{
		name: "state-transfer-forgets-decisions", promise: 2, path: "internal/core/txn/batchlog/state.go",
		original:    "buffer = protocol.AppendRecord(buffer, content.Kind,",
		replacement: "if content.Kind == protocol.RecordDecision { content.Kind = protocol.RecordForget }; buffer = protocol.AppendRecord(buffer, content.Kind,",
	},
	{
		name: "answer-before-commit", promise: 1, path: "internal/core/txn/commit/outcome.go",
		original:    "\tc.log.RespondAfterBatch(t.replyTo, &response)",
		replacement: "\tc.SendResponse(t.replyTo, &response)",
	},
	{
		name: "vote-before-prepare-is-durable", promise: 2, path: "internal/core/txn/commit/participant.go",
		original:    "if v.Kind.CanDecideOutcome() &&",
		replacement: "if v.Kind.CanDecideOutcome() && v.Kind != protocol.VotePrepared &&",
	},
	{
		name: "reveal-decision-before-it-is-durable", promise: 2, path: "internal/core/txn/commit/coordinator.go",
		original:    "case c.log.IsApplied(d.group.batch):",
		replacement: "case true:",
	},
	{
		name: "acknowledge-decision-at-once", promise: 2, path: "internal/core/txn/commit/participant.go",
		original:    "p.log.SendAfterBatch(from, p.Scratch, batchlog.LazyFlushDelay)",
		replacement: "p.Sender.Send(from, p.Scratch)",
	},
	{
		name: "forget-decisions-at-first-acknowledgement", promise: 2, path: "internal/core/txn/commit/decision.go",
		original:    "d.group.unacknowledgedCount--; d.group.unacknowledgedCount == 0",
		replacement: "d.group.unacknowledgedCount--; d.group.unacknowledgedCount == len(d.group.deliveries)-1",
	},
	{
		name: "release-prepared-lock-on-timeout", promise: 2, path: "internal/core/txn/commit/participant.go",
		original:    "p.locks.SetDoubt(&b.locks, doubt)",
		replacement: "if doubt != kv.RefusalNone { b.abortBranch(); continue }",
	},
	{
		name: "new-leader-forgets-locks", promise: 2, path: "internal/core/txn/commit/manager.go",
		original:    "m.participant.restoreBranch(protocol.RecordIndex(index), records)",
		replacement: "m.log.AddStateRecord(protocol.AppendRecord(nil, protocol.RecordForget, protocol.RecordIndex(index), nil)); m.log.ScheduleBatch(0)",
	},
	{
		name: "deposed-coordinator-presumes-abort", promise: 2, path: "internal/core/txn/commit/coordinator.go",
		original:    "case id.GetTerm() > c.Term:",
		replacement: "case false:",
	},
	{
		name: "apply-repeated-prepare", promise: 4, path: "internal/core/txn/commit/participant.go",
		original:    " && b.voteTimestamp <= decisionTimestamp",
		replacement: "",
	},
	{
		name: "participant-never-asks", promise: 3, path: "internal/core/txn/commit/participant.go",
		original:    "if p.peers.IsResendDue(b.id.GetShard(), b.queryTime) {",
		replacement: "if false {",
	},
	{
		name: "record-only-commits", promise: 3, path: "internal/core/txn/commit/write.go",
		original:    "if request.OutcomeKey != \"\" {",
		replacement: "if request.OutcomeKey != \"\" && result.IsCommitted {",
	},
	{
		name: "hash-omits-operations", promise: 4, path: "internal/core/format/request.go",
		original:    "scratch = codec.AppendList(scratch[:0], operations, AppendOperation)",
		replacement: "scratch = codec.AppendCount(scratch[:0], len(operations))",
	},
	{
		name: "read-from-deposed-leader", promise: 1, path: "internal/core/txn/read/reader.go",
		original:    "needsBatch := 0, f.isConfirmed",
		replacement: "needsBatch := 0, false",
	},
	{
		name: "reject-on-deposed-leader", promise: 5, path: "internal/core/txn/commit/participant.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "p.log.SendAfterLeadershipCheck(b.coordinator, message)",
		replacement: "p.Sender.Send(b.coordinator, message)",
	},
	{
		name: "scan-ignores-prepared-writer", promise: 1, path: "internal/core/txn/commit/writers.go",
		original:    "; step.Kind.IsWrite() &&",
		replacement: "; false &&",
	},
	{
		name: "new-leader-forgets-staged-values", promise: 2, path: "internal/core/txn/commit/staging.go",
		original:    "isUsed[staged.RecordIndex] = true",
		replacement: "isUsed[staged.RecordIndex] = false",
	},
	{
		name: "staged-value-replaces-later-write", promise: 1, path: "internal/core/txn/batchlog/staging.go",
		original:    "bytes.Equal(staged.Value, row.Value)",
		replacement: "!bytes.Equal(nil, row.Value)",
	},
	{
		name: "backup-misses-late-delta", promise: 1, path: "internal/core/txn/cut/cut.go",
		original:    "write.ApplyTo(&row, timestamp)",
		replacement: "",
	},
	{
		name: "cut-ignores-prepared-writer", promise: 2, path: "internal/core/txn/commit/writers.go",
		original:    "return b.voteTimestamp <= timestamp",
		replacement: "return false",
	},
	{
		name: "cut-opens-before-its-rows", promise: 2, path: "internal/core/txn/cut/cut.go",
		original:    "t.log.SealBatch()",
		replacement: "",
	},
	{
		name: "wound-is-ignored", promise: 3, path: "internal/core/txn/commit/attempt.go",
		original:    "if !t.isBlocked() {",
		replacement: "if true {",
	},
	{
		name: "lease-never-expires", promise: 3, path: "internal/core/txn/read/reader.go",
		original:    "r.Now+f.lockTimes.getContendedLease(r.Now, f.abortCount)\n\tif f.deadline = r.Now + getLease(f.abortCount);",
		replacement: "env.Never\n\tif f.deadline = env.Never;",
	},
}
