package main

var snapshotMutations = []definition{
	{
		name: "lagging-replica-has-lost-the-cut", promise: 1, path: "internal/core/txn/cut/view.go",
		original:    "t.SendRefusal(request.ReplyTo, kv.RefusalInDoubt, 0)",
		replacement: "t.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)",
	},
	{
		name: "snapshot-key-read-ignores-preserved-row", promise: 1, path: "internal/core/txn/cut/view.go", detectors: []*detector{simulatorDetector},
		original:    "view.preserved[position].Key == key",
		replacement: "false",
	},
	{
		name: "snapshot-scan-reads-current-rows", promise: 2, path: "internal/core/session/scan/scan.go", detectors: []*detector{simulatorDetector},
		original:    "c.request.CutTimestamp != 0",
		replacement: "false",
	},
	{
		name: "snapshot-read-precedes-its-renewals", promise: 1, path: "internal/core/session/cut/broadcast.go",
		original:    "shard == readShard && request.Method == wire.MethodCutRenew",
		replacement: "true",
	},
	{
		name: "snapshot-read-ignores-renewal-in-progress", promise: 1, path: "internal/core/session/cut/broadcast.go",
		original:    "b.waiters == nil || r.waitingBytes >= maxWaitingBytes",
		replacement: "true",
	},
	{
		name: "follower-reports-no-expired-snapshot", promise: 1, path: "internal/core/txn/engine.go",
		original:    "e.views.ReportExpiredViews(from)",
		replacement: "",
	},
	{
		name: "moved-cut-keeps-its-timestamp", promise: 1, path: "internal/core/txn/cut/movable_cut.go",
		original:    "cut.preservedBytes = timestamp,",
		replacement: "cut.preservedBytes = cut.timestamp,",
	},
	{
		name: "snapshot-omits-active-holds", promise: 2, path: "internal/core/txn/cut/view.go", detectors: []*detector{simulatorDetector},
		original:    "selection.EndKey = keyspace.EndedHoldPrefix",
		replacement: "",
	},
	{
		name: "snapshot-page-exceeds-its-prefix", promise: 1, path: "internal/core/txn/cut/view.go", detectors: []*detector{simulatorDetector},
		original:    "cmp.Or(page.NextKey, selection.EndKey)",
		replacement: "cmp.Or(page.NextKey, keyspace.SystemPrefix)",
	},
}
