package main

var lockMutations = []definition{
	{
		name: "ignore-recorded-outcome", promise: 4, path: "internal/core/lock/evaluate.go",
		original:    "t.GetRow(outcome.entry).Exists() {",
		replacement: "t.GetRow(outcome.entry).Exists() && len(r.Steps) == 0 {",
	},
	{
		name: "load-overwrites-later-write", promise: 1, path: "internal/core/lock/load.go",
		original:    "if !entry.hasFullRow() {",
		replacement: "if true {",
	},
	{
		name: "read-ignores-prepared-writer", promise: 1, path: "internal/core/lock/read.go",
		original:    "if entry.hasWriter() || read.Token != t.getToken(entry) {",
		replacement: "if read.Token != t.getToken(entry) {",
	},
	{
		name: "absent-row-has-no-version", promise: 1, path: "internal/core/lock/table.go",
		original:    "*t.getDeleteCount(entry)++",
		replacement: "",
	},
	{
		name: "absent-version-omits-term", promise: 1, path: "internal/core/lock/read.go",
		original:    "ReadSetToken{Term: t.term, Count: uint64(",
		replacement: "ReadSetToken{Count: uint64(",
	},
	{
		name: "skip-validation", promise: 1, path: "internal/core/lock/read.go",
		original:    "return c.read == nil ||",
		replacement: "return true ||",
	},
	{
		name: "drop-read-locks-at-prepare", promise: 1, path: "internal/core/lock/table.go",
		original:    "r.state = stateHolding",
		replacement: "r.state = stateHolding; for i := range r.claims { if c := &r.claims[i]; c.mode == ModeShared && !r.isAdvisory { c.mode = ModeNone } }",
	},
	{
		name: "sold-out-for-reserved-units", promise: 5, path: "internal/core/lock/escrow.go",
		original:    "|| failure == c.applySteps(&best, kv.UndecidedTimestamp) {",
		replacement: "|| true {",
	},
	{
		name: "escrow-reserves-nothing", promise: 2, path: "internal/core/lock/entry.go",
		original:    "e.pendingDecrease += amount",
		replacement: "",
	},
	{
		name: "escrow-ignores-prepared-put", promise: 5, path: "internal/core/lock/evaluate.go",
		original:    " && entry.getHolderMode() != ModeExclusive && t.GetRow(entry)",
		replacement: " && t.GetRow(entry)",
	},
	{
		name: "addition-wraps-around", promise: 2, path: "kv/apply.go",
		original:    "case delta > 0 && sum < value:",
		replacement: "case false:",
	},
	{
		name: "set-bounds-takes-delta-lock", promise: 2, path: "internal/core/lock/request.go",
		original:    "case step.Kind == kv.OperationAdd && c.read == nil",
		replacement: "case (step.Kind == kv.OperationAdd || step.Kind == kv.OperationSetBounds) && c.read == nil",
	},
	{
		name: "set-bounds-keeps-version", promise: 1, path: "kv/apply.go",
		original:    "r.storeCounter(operation, r.Counter, timestamp)",
		replacement: "r.storeCounter(operation, r.Counter, r.Version.Timestamp)",
	},
	{
		name: "put-that-keeps-bounds-is-blind", promise: 2, path: "kv/operation.go",
		original:    "return !o.KeepsMin && !o.KeepsMax",
		replacement: "return true",
	},
	{
		name: "decide-before-own-units", promise: 2, path: "internal/core/txn/commit/outcome.go",
		original:    "t.hasOwnVerdict && t.pendingVoteCount == 0",
		replacement: "t.pendingVoteCount == 0",
	},
	{
		name: "handoff-survives-abort", promise: 1, path: "internal/core/lock/handoff.go",
		original:    "successor.request.isInvalidated = true",
		replacement: "",
	},
	{
		name: "new-arrival-overtakes-waiter", promise: 6, path: "internal/core/lock/evaluate.go",
		original:    "return c.entry.queue != nil && !c.hasAdvisoryLock()",
		replacement: "return false && !c.hasAdvisoryLock()",
	},
	{
		name: "wait-for-in-doubt-holder", promise: 6, path: "internal/core/lock/evaluate.go",
		original:    "if c.entry.inDoubtCount == 0 {",
		replacement: "if true {",
	},
}
