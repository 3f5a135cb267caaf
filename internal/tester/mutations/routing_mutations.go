package main

var resumedCopyDetector = newTestDetector("a resumed copy after a migration", "./internal/ops/backup", "-test.run", "TestResumedCopyKeepsOnly")

var routingMutations = []definition{
	{name: "resumed-copy-ignores-migration", promise: 1, detectors: []*detector{resumedCopyDetector}},
}
