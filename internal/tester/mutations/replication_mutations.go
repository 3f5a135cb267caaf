package main

var replicationMutations = []mutation{
	{
		name: "acknowledge-before-sync", promise: 1, path: "internal/core/replica/log_writer.go",
		original:    "case r.writer.isSynced():",
		replacement: "case r.writer.isSynced() || held.message.GetType() == raftpb.MsgAppResp:",
	},
	{
		name: "vote-with-empty-disk", promise: 1, path: "internal/core/replica/election.go",
		original:    "if candidateLast.isBefore(r.getFloor()) {",
		replacement: "if false {",
	},
	{
		name: "trust-old-disk", promise: 1, path: "internal/core/replica/replica.go",
		original:    "marker.isSatisfiedBy(&r.state, r.self) &&",
		replacement: "r.state.term > 0 &&",
	},
	{
		name: "serve-before-catching-up", promise: 1, path: "internal/core/replica/apply.go",
		original:    "r.leadership != nil && r.applied.term == r.state.term",
		replacement: "r.leadership != nil",
	},
}
