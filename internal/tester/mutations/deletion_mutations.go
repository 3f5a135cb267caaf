package main

const deletionPath = "internal/core/session/deletion/deletion.go"

var deletionMutations = []definition{
	{
		name: "scan-omits-import-ids", promise: 4, path: "internal/core/txn/read/scan.go",
		original:    `selection.EndKey = request.Prefix + "\xff"`,
		replacement: "",
	},
	{
		name: "deletion-trusts-its-scan", promise: 1, path: deletionPath, detectors: []*detector{simulatorDetector},
		original:    "if d.isSelected(&read.Row) {",
		replacement: "if read.Row.Exists() {",
	},
	{
		name: "deletion-accepts-handed-off-row", promise: 1, path: "internal/core/session/transact/transact.go", detectors: []*detector{simulatorDetector},
		original:    "t.reads.hasHandoff()",
		replacement: "false",
	},
	{
		name: "deletion-advances-no-clock", promise: 1, path: deletionPath, detectors: []*detector{simulatorDetector},
		original:    ", MinTimestamp: deletion.Timestamp}",
		replacement: "}",
	},
}
