package main

var diskStateDetector = newTestDetector("disk states", "./internal/core/replica/rejoin")

var storageMutations = []definition{
	{name: "write-record-is-ignored", promise: 1, detectors: []*detector{diskStateDetector}},
	{name: "relocated-disk-keeps-its-incarnation", promise: 1, detectors: []*detector{diskStateDetector}},
	{
		name: "aio-write-never-syncs", promise: 1, path: "internal/disk/wal/aio_linux.go", detectors: []*detector{processDetector},
		original:    "unix.O_DIRECT|unix.O_DSYNC",
		replacement: "unix.O_DIRECT",
	},
	{
		name: "blocking-write-never-syncs", promise: 1, path: "internal/disk/wal/writer.go", detectors: []*detector{logDetector},
		original:    "err = file.SyncData()",
		replacement: "err = nil",
	},
	{
		name: "state-transfer-forgets-ids", promise: 4, path: "internal/disk/storage/row_codec.go",
		original:    "if !visit(key, value) {",
		replacement: `if (key == "" || key[0] != 0xff) && !visit(key, value) {`,
	},
}
