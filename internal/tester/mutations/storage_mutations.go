package main

var diskStateDetector = newTestDetector("disk states", "./internal/core/replica/rejoin")

var storageMutations = []definition{
	{name: "write-record-is-ignored", promise: 1, detectors: []*detector{diskStateDetector}},
	{name: "relocated-disk-keeps-its-incarnation", promise: 1, detectors: []*detector{diskStateDetector}},
	{name: "aio-write-never-syncs", promise: 1, test: "AIOWriteUsesSynchronousDescriptor", detectors: []*detector{logDetector}},
	{name: "blocking-write-never-syncs", promise: 1, detectors: []*detector{logDetector}},
	{name: "state-transfer-forgets-ids", promise: 4},
}
