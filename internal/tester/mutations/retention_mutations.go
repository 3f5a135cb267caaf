package main

const retentionPath = "internal/core/txn/retention/sweeper.go"

var retentionMutations = []definition{
	{
		name: "min-timestamp-is-not-checked", promise: 3, path: "internal/core/session/exchange/exchange.go", detectors: []*detector{retentionDetector},
		original:    "case !r.timestamps.isReached(spec.MinTimestamp):",
		replacement: "case false:",
	},
	{
		name: "second-shard-trusts-min-timestamp", promise: 3, path: "internal/core/session/exchange/exchange.go", detectors: []*detector{retentionDetector},
		original:    "request.MinTimestamp = trustedTimestamp",
		replacement: "",
	},
	{
		name: "silent-shard-makes-min-timestamp-invalid", promise: 6, path: "internal/core/session/exchange/min_timestamp.go", detectors: []*detector{retentionDetector},
		original:    "case err != nil || c.isReached(e.MinTimestamp):",
		replacement: "case c.isReached(e.MinTimestamp):",
	},
	{
		name: "spent-clock-budget-ends-feeds", promise: 3, path: "internal/core/txn/hint.go", detectors: []*detector{retentionDetector},
		original:    "l.SendRefusal(request.ReplyTo, kv.RefusalUnavailable, 0)",
		replacement: "l.SendInvalid(request.ReplyTo, kv.ErrInvalid)",
	},
	{
		name: "lookup-returns-pending", promise: 3, path: "internal/core/session/exchange/exchange.go",
		original:    "isPending := response.Outcome.Status == kv.StatusPending",
		replacement: "isPending := e.IsContinuation && response.Outcome.Status == kv.StatusPending",
	},
	{
		name: "coordinator-accepts-expired-id", promise: 4, path: "internal/core/txn/commit/attempt.go", detectors: []*detector{retentionDetector},
		original:    "c.ids.ExpireOutcomeKey(t.locks.OutcomeKey)",
		replacement: "false",
	},
	{
		name: "participant-accepts-expired-id", promise: 4, path: "internal/core/txn/commit/participant.go", detectors: []*detector{retentionDetector},
		original:    "p.ids.ExpireOutcomeKey(b.locks.OutcomeKey)",
		replacement: "false",
	},
	{
		name: "expired-id-is-not-found", promise: 3, path: "internal/core/txn/read/reader.go", detectors: []*detector{retentionDetector},
		original:    "r.ids.ExpireID(request.TransactionID)",
		replacement: "false",
	},
	{
		name: "checkpoint-omits-minimum-id-time", promise: 4, path: "internal/core/txn/batchlog/state.go", detectors: []*detector{retentionDetector},
		original:    "buffer = protocol.AppendTimeRecord(buffer, protocol.RecordMinIDTime, s.minIDTime)",
		replacement: "",
	},
	{
		name: "sweep-deletes-permanent-outcome", promise: 4, path: retentionPath, detectors: []*detector{retentionDetector},
		original:    "row.Key[len(prefix):]; s.ids.expireIDBefore(transactionID, s.ids.getEndTime())",
		replacement: "row.Key[len(prefix):]; true",
	},
	{
		name: "sweep-deletes-outcome-of-active-hold", promise: 3, path: retentionPath, detectors: []*detector{retentionDetector},
		original:    "if !isGuarded {",
		replacement: "if true {",
	},
	{
		name: "retention-follows-the-highest-clock", promise: 7, path: retentionPath, detectors: []*detector{retentionDetector},
		original:    "clocks[keyspace.ReplicaCount/2]",
		replacement: "clocks[keyspace.ReplicaCount-1]",
	},
	{
		name: "cutoff-becomes-permanent", promise: 7, path: "internal/core/txn/retention/id_expiry.go", detectors: []*detector{retentionDetector},
		original:    "x.minIDTime = idTime + 1",
		replacement: "x.minIDTime = x.cutoff",
	},
	{
		name: "request-follows-a-clock-jump", promise: 7, path: retentionPath, detectors: []*detector{retentionDetector},
		original:    "min(cutoff, s.subtractRetention(s.peers.GetSteadyClock()))",
		replacement: "cutoff",
	},
	{
		name: "expiry-is-not-logged", promise: 4, path: "internal/core/txn/retention/id_expiry.go", detectors: []*detector{simulatorDetector},
		original:    "protocol.RecordMinIDTime, x.minIDTime))",
		replacement: "protocol.RecordMinIDTime, 0))",
	},
	{
		name: "expiry-vote-precedes-its-batch", promise: 4, path: "internal/core/txn/protocol/message.go", detectors: []*detector{retentionDetector},
		original:    " || k == VoteExpiredID",
		replacement: "",
	},
	{
		name: "clock-jump-expires-recent-ids", promise: 3, path: retentionPath, detectors: []*detector{retentionDetector},
		original:    "if s.highestCutoff > 0 {",
		replacement: "if false {",
	},
}
