package main

var storageMutations = []mutation{
	{
		name: "log-never-syncs", promise: 1, path: "internal/disk/wal/writer.go", needsProcesses: true,
		original:    "err = file.SyncData()",
		replacement: "err = nil",
	},
	{
		name: "snapshot-forgets-ids", promise: 4, path: "internal/disk/storage/row_codec.go",
		original:    "if !visit(key, value) {",
		replacement: `if (key == "" || key[0] != 0xff) && !visit(key, value) {`,
	},
}
