package main

var replicationMutations = []definition{
	{
		name: "acknowledge-before-sync", promise: 1, path: "internal/core/replica/log_writer.go",
		original:    "if w.isSynced() {",
		replacement: "if w.isSynced() || deferred.message.GetType() == raftpb.MsgAppResp {",
	},
	{
		name: "vote-with-empty-disk", promise: 1, path: "internal/core/replica/raft.go",
		original:    "if candidateLast.isBefore(r.rejoin.getMinLogPosition()) {",
		replacement: "if false {",
	},
	{
		name: "lease-ignores-vote-request", promise: 6, path: "internal/core/replica/raft.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "request.GetType() == raftpb.MsgVote || from == r.leader",
		replacement: "from == r.leader",
	},
	{
		name: "trust-old-disk", promise: 1, path: "internal/core/replica/rejoin.go",
		original:    "marker.isSatisfiedBy(r.state, r.self) &&",
		replacement: "r.state.term > 0 &&",
	},
	{
		name: "unfragmented-append", promise: 1, path: "internal/core/replica/follower.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "case countEntryBytes(message) > f.options.MaxAppendBytes:",
		replacement: "case false:",
	},
	{
		name: "accept-fragment-at-any-offset", promise: 1, path: "internal/core/replica/fragments.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if offset == r.receivedBytes && ",
		replacement: "if ",
	},
	{
		name: "state-transfer-silent-during-read", promise: 1, path: "internal/core/replica/state_transfer_sender.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if len(stream.window) == 0 && stream.isReading {",
		replacement: "if false {",
	},
	{
		name: "stalled-state-transfer-continues", promise: 1, path: "internal/core/replica/catch_up_stall.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "case !f.stall.isStalled || transfers.current == nil:",
		replacement: "case true:",
	},
	{
		name: "late-installation-keeps-stall-timeout", promise: 1, path: "internal/core/replica/catch_up_stall.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "f.stall.lateInstallCount++",
		replacement: "f.stall.lateInstallCount = 0",
	},
	{
		name: "ready-behind-leader", promise: 1, path: "internal/core/replica/status.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "case r.isBehindLeader():",
		replacement: "case false:",
	},
	{
		name: "serve-before-catching-up", promise: 1, path: "internal/core/replica/apply.go",
		original:    "leader == a.self && a.applied.term == term",
		replacement: "leader == a.self",
	},
}
