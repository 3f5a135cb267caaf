package main

// bug is one deliberate defect: a replacement of text that occurs exactly once in a source file.
type bug struct {
	name string
	// promise is the number of the promise that the bug breaks.
	promise int
	// path is relative to the module root.
	path, original, replacement string
	// needsProcesses is true if the file is not part of the simulator.
	needsProcesses bool
}

var bugs = []bug{
	// Replication and storage.
	{
		name: "acknowledge-before-sync", promise: 1, path: "internal/replica/log_writer.go",
		original:    "case r.writer.isSynced():",
		replacement: "case r.writer.isSynced() || held.message.GetType() == raftpb.MsgAppResp:",
	},
	{
		name: "log-never-syncs", promise: 1, path: "internal/wal/writer.go", needsProcesses: true,
		original:    "err = file.SyncData()",
		replacement: "err = nil",
	},
	{
		name: "vote-with-empty-disk", promise: 1, path: "internal/replica/election.go",
		original:    "if candidateLast.isBefore(r.getFloor()) {",
		replacement: "if false {",
	},
	{
		name: "trust-old-disk", promise: 1, path: "internal/replica/replica.go",
		original:    "marker.isSatisfiedBy(&r.state, r.self) &&",
		replacement: "r.state.term > 0 &&",
	},
	{
		name: "serve-before-catching-up", promise: 1, path: "internal/replica/apply.go",
		original:    "r.leadership != nil && r.applied.term == r.state.term",
		replacement: "r.leadership != nil",
	},
	{
		name: "snapshot-forgets-ids", promise: 4, path: "internal/storage/row_codec.go",
		original:    "if !visit(key, value) {",
		replacement: `if (key == "" || key[0] != 0xff) && !visit(key, value) {`,
	},
	{
		name: "snapshot-forgets-prepares", promise: 2, path: "internal/txn/state.go",
		original:    "buffer = appendRecord(buffer, content.kind,",
		replacement: "if content.kind == recordPrepare { content.kind = recordForget }; buffer = appendRecord(buffer, content.kind,",
	},
	{
		name: "snapshot-forgets-decisions", promise: 2, path: "internal/txn/state.go",
		original:    "buffer = appendRecord(buffer, content.kind,",
		replacement: "if content.kind == recordDecision { content.kind = recordForget }; buffer = appendRecord(buffer, content.kind,",
	},

	// Two-phase commit.
	{
		name: "answer-before-commit", promise: 1, path: "internal/txn/coordinator.go",
		original:    "\tl.respondAfterBatch(t.caller, &response)",
		replacement: "\tl.sendResponse(t.caller, &response)",
	},
	{
		name: "vote-before-prepare-is-durable", promise: 2, path: "internal/txn/participant.go",
		original:    "if v.kind <= voteDuplicate {",
		replacement: "if v.kind <= voteDuplicate && v.kind != votePrepared {",
	},
	{
		name: "reveal-decision-before-it-is-durable", promise: 2, path: "internal/txn/decision.go",
		original:    "case l.log.isApplied(d.batch):",
		replacement: "default:",
	},
	{
		name: "acknowledge-decision-at-once", promise: 2, path: "internal/txn/participant.go",
		original:    "l.sendAfterBatch(from, l.scratch, lazyFlushDelay)",
		replacement: "l.sender.Send(from, l.scratch)",
	},
	{
		name: "release-prepared-lock-on-timeout", promise: 2, path: "internal/txn/participant.go",
		original:    "l.locks.SetDoubt(&p.locks, doubt)",
		replacement: "if doubt != kv.RefusalNone { p.abort(); continue }",
	},
	{
		name: "new-leader-forgets-locks", promise: 2, path: "internal/txn/leader.go",
		original:    "l.restorePart(recordSlot(slot), content.body)",
		replacement: "l.log.open.data = appendRecord(l.log.open.data, recordForget, recordSlot(slot), nil); l.scheduleBatch(0)",
	},
	{
		name: "deposed-coordinator-presumes-abort", promise: 2, path: "internal/txn/decision.go",
		original:    "case id.getTerm() > l.term:",
		replacement: "case false:",
	},
	{
		name: "apply-repeated-prepare", promise: 4, path: "internal/txn/participant.go",
		original:    " || p.voteTimestamp > result.timestamp",
		replacement: "",
	},
	{
		name: "participant-never-asks", promise: 3, path: "internal/txn/participant.go",
		original:    "if coordinator.isResendDue(l.now, p.queryTime) {",
		replacement: "if false {",
	},

	// Transaction IDs.
	{
		name: "record-only-commits", promise: 3, path: "internal/txn/write.go",
		original:    `if request.OutcomeKey != "" {`,
		replacement: `if request.OutcomeKey != "" && result.isCommitted {`,
	},
	{
		name: "ignore-recorded-outcome", promise: 4, path: "internal/lock/evaluate.go",
		original:    "t.GetRow(outcome.entry).Exists() {",
		replacement: "t.GetRow(outcome.entry).Exists() && len(r.Steps) == 0 {",
	},
	{
		name: "hash-omits-operations", promise: 4, path: "internal/wire/request.go",
		original:    "scratch = codec.AppendList(scratch[:0], operations, AppendOperation)",
		replacement: "scratch = codec.AppendCount(scratch[:0], len(operations))",
	},
	{
		name: "report-unknown-as-refused", promise: 3, path: "internal/session/exchange.go",
		original:    "(e.wasUnknown || e.unansweredSends != 0)",
		replacement: "e.wasUnknown",
	},

	// Reads.
	{
		name: "read-from-deposed-leader", promise: 1, path: "internal/txn/read.go",
		original:    "needsBatch := 0, f.isConfirmed",
		replacement: "needsBatch := 0, false",
	},
	{
		name: "reject-on-deposed-leader", promise: 5, path: "internal/txn/participant.go",
		original:    "if v.kind <= voteDuplicate {",
		replacement: "if v.kind <= voteDuplicate && v.kind != voteFailed {",
	},
	{
		name: "read-ignores-prepared-writer", promise: 1, path: "internal/lock/read.go",
		original:    "if entry.hasWriter() || read.Token != t.getToken(entry) {",
		replacement: "if read.Token != t.getToken(entry) {",
	},
	{
		name: "absent-row-has-no-version", promise: 1, path: "internal/lock/table.go",
		original:    "*t.getDeleteCount(entry)++",
		replacement: "",
	},
	{
		name: "absent-version-omits-term", promise: 1, path: "internal/lock/read.go",
		original:    "wire.ReadToken{Term: t.term, Count: uint64(",
		replacement: "wire.ReadToken{Count: uint64(",
	},
	{
		name: "scan-ignores-prepared-writer", promise: 1, path: "internal/txn/scan.go",
		original:    "return step.Kind.IsWrite() &&",
		replacement: "return false &&",
	},
	{
		name: "backup-misses-late-delta", promise: 1, path: "internal/txn/backup.go",
		original:    "write.ApplyTo(&row, timestamp)",
		replacement: "",
	},

	// Concurrency control.
	{
		name: "skip-validation", promise: 1, path: "internal/lock/read.go",
		original:    "return c.read == nil ||",
		replacement: "return true ||",
	},
	{
		name: "drop-read-locks-at-prepare", promise: 1, path: "internal/lock/table.go",
		original:    "r.state = stateHolding",
		replacement: "r.state = stateHolding; for i := range r.claims { if c := &r.claims[i]; c.mode == ModeShared && !r.isAdvisory { c.mode = ModeNone } }",
	},
	{
		name: "sold-out-for-reserved-units", promise: 5, path: "internal/lock/escrow.go",
		original:    "|| failure == c.applySteps(&best, kv.UndecidedTimestamp) {",
		replacement: "|| true {",
	},
	{
		name: "escrow-reserves-nothing", promise: 2, path: "internal/lock/entry.go",
		original:    "e.pendingDecrease += amount",
		replacement: "",
	},
	{
		name: "escrow-ignores-prepared-put", promise: 5, path: "internal/lock/evaluate.go",
		original:    " && entry.getHolderMode() != ModeExclusive && t.GetRow(entry)",
		replacement: " && t.GetRow(entry)",
	},
	{
		name: "addition-wraps-around", promise: 2, path: "kv/apply.go",
		original:    "case delta > 0 && sum < value:",
		replacement: "case false:",
	},
	{
		name: "handoff-survives-abort", promise: 1, path: "internal/lock/handoff.go",
		original:    "successor.request.isInvalidated = true",
		replacement: "",
	},
	{
		name: "wound-is-ignored", promise: 3, path: "internal/txn/coordinator.go",
		original:    "if !t.isBlocked() {",
		replacement: "if true {",
	},
	{
		name: "new-arrival-overtakes-waiter", promise: 6, path: "internal/lock/evaluate.go",
		original:    "return c.entry.queue != nil && !c.hasAdvisoryLock()",
		replacement: "return false && !c.hasAdvisoryLock()",
	},
	{
		name: "lease-never-expires", promise: 3, path: "internal/txn/read.go",
		original:    "if l.now < f.deadline {",
		replacement: "if l.now < f.deadline || f.locks.IsHolding() {",
	},
	{
		name: "wait-for-in-doubt-holder", promise: 6, path: "internal/lock/evaluate.go",
		original:    "if c.entry.inDoubtCount == 0 {",
		replacement: "if true {",
	},
}
