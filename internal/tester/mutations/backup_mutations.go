package main

var backupMutations = []definition{
	{name: "restore-ignores-cuts-of-parts", promise: 1, detectors: interruptedCopyTests},
	{name: "copy-of-several-cuts-is-restored-alone", promise: 1, detectors: interruptedCopyTests},
	{name: "copy-resumes-without-its-feed", promise: 1, test: "InterruptedCopyStartsAgainWithoutItsFeed", detectors: interruptedCopyTests},
}

var interruptedCopyTests = []*detector{newClusterTestDetector("interrupted copies", "./internal/ops/backup", "-test.run", "TestInterruptedCopy")}
