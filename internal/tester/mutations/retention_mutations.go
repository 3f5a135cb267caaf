package main

const retentionPath = "internal/core/txn/retention.go"

var retentionMutations = []mutation{
	{
		name: "min-timestamp-is-not-checked", promise: 3, path: "internal/core/session/exchange.go", needsRetentionTests: true,
		original:    "case !s.timestamps.isReached(d.minTimestamp):",
		replacement: "case false:",
	},
	{
		name: "silent-shard-makes-min-timestamp-invalid", promise: 6, path: "internal/core/session/min_timestamp.go", needsRetentionTests: true,
		original:    "case err != nil || c.isReached(e.minTimestamp):",
		replacement: "case c.isReached(e.minTimestamp):",
	},
	{
		name: "spent-clock-budget-ends-feeds", promise: 3, path: "internal/core/txn/hint.go", needsRetentionTests: true,
		original:    "l.sendRefusal(request.replyTo, kv.RefusalUnavailable, 0)",
		replacement: "l.sendInvalid(request.replyTo, kv.ErrInvalid)",
	},
	{
		name: "lookup-returns-pending", promise: 3, path: "internal/core/session/exchange.go",
		original:    "isPending := response.Outcome.Status == kv.StatusPending",
		replacement: "isPending := e.isContinuation && response.Outcome.Status == kv.StatusPending",
	},
	{
		name: "coordinator-accepts-expired-id", promise: 4, path: "internal/core/txn/attempt.go", needsRetentionTests: true,
		original:    "c.isExpiredOutcomeKey(t.locks.OutcomeKey)",
		replacement: "false",
	},
	{
		name: "participant-accepts-expired-id", promise: 4, path: "internal/core/txn/participant.go", needsRetentionTests: true,
		original:    "p.isExpiredOutcomeKey(b.locks.OutcomeKey)",
		replacement: "false",
	},
	{
		name: "expired-id-is-not-found", promise: 3, path: "internal/core/txn/read.go", needsRetentionTests: true,
		original:    "r.isExpiredID(request.TransactionID)",
		replacement: "false",
	},
	{
		name: "checkpoint-omits-minimum-id-time", promise: 4, path: "internal/core/txn/state.go", needsRetentionTests: true,
		original:    "buffer = appendMinIDTime(buffer, s.minIDTime)",
		replacement: "",
	},
	{
		name: "sweep-deletes-permanent-outcome", promise: 4, path: retentionPath, needsRetentionTests: true,
		original:    "row.Key[len(prefix):]; s.isExpiredID(transactionID)",
		replacement: "row.Key[len(prefix):]; true",
	},
	{
		name: "sweep-deletes-outcome-of-active-hold", promise: 3, path: retentionPath, needsRetentionTests: true,
		original:    "if !isGuarded {",
		replacement: "if true {",
	},
	{
		name: "clock-jump-expires-recent-ids", promise: 3, path: retentionPath, needsRetentionTests: true,
		original:    "if *s.minIDTime > 0 {",
		replacement: "if false {",
	},
}
