package main

const leaderSnapshotPath, sessionSnapshotPath = "internal/core/txn/snapshot_read.go", "internal/core/session/snapshot_read.go"

var snapshotReadMutations = []mutation{
	{
		name: "snapshot-read-holds-no-answer", promise: 1, path: leaderSnapshotPath,
		original:    "holdTimestamp = min(holdTimestamp, s.timestamp)",
		replacement: "",
	},
	{
		name: "snapshot-read-survives-its-hold-timeout", promise: 1, path: leaderSnapshotPath,
		original:    "t.removeSnapshot(s, kv.RefusalTimeout)",
		replacement: "if s.isConfirmed || t.now >= s.deadline { t.removeSnapshot(s, kv.RefusalTimeout) } else { s.holdDeadline = never; t.log.hold.setSnapshotTimestamp(noHoldTimestamp) }",
	},
	{
		name: "snapshot-read-ignores-prepared-writer", promise: 1, path: leaderSnapshotPath,
		original:    "isBranch && b.voteTimestamp <= s.timestamp",
		replacement: "isBranch && false",
	},
	{
		name: "snapshot-read-keeps-later-delta", promise: 1, path: leaderSnapshotPath,
		original:    "row.Counter -= record.delta",
		replacement: "",
	},
	{
		name: "snapshot-read-keeps-later-put", promise: 1, path: leaderSnapshotPath,
		original:    "row = *record.previousRow",
		replacement: "",
	},
	{
		name: "snapshot-read-is-confirmed-without-batch", promise: 1, path: leaderSnapshotPath,
		original:    "t.log.runAfterBatch(replyTo, func() { t.sendResponse(replyTo, &wire.Response{}) })",
		replacement: "t.sendResponse(replyTo, &wire.Response{})",
	},
	{
		name: "snapshot-read-trusts-an-abort", promise: 1, path: leaderSnapshotPath,
		original:    "t.log.isApplied(t.participant.lastAbortBatch)",
		replacement: "true",
	},
	{
		name: "snapshot-read-ends-before-confirmation", promise: 1, path: sessionSnapshotPath,
		original:    "if c.isConfirmed {",
		replacement: "if true {",
	},
	{
		name: "write-ties-with-snapshot-read", promise: 1, path: "internal/core/txn/batch.go",
		original:    "timestamp%wire.SnapshotAlignment == 0",
		replacement: "false",
	},
}
