package main

var storageMutations = []mutation{
	{
		name: "aio-write-never-syncs", promise: 1, path: "internal/disk/wal/aio_linux.go", needsProcesses: true,
		original:    "unix.O_DIRECT|unix.O_DSYNC",
		replacement: "unix.O_DIRECT",
	},
	{
		name: "blocking-write-never-syncs", promise: 1, path: "internal/disk/wal/writer.go", needsLogTests: true,
		original:    "err = file.SyncData()",
		replacement: "err = nil",
	},
	{
		name: "state-transfer-forgets-ids", promise: 4, path: "internal/disk/storage/row_codec.go",
		original:    "if !visit(key, value) {",
		replacement: `if (key == "" || key[0] != 0xff) && !visit(key, value) {`,
	},
}
