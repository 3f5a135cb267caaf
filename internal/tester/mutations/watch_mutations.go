package main

var watchDetectors = []*detector{newTestDetector("watch scenarios", scenarioPackage, "-test.run", "TestWatch")}

var watchMutations = []definition{
	{name: "watch-delta-precedes-its-history", promise: 1, detectors: watchDetectors},
	{name: "watch-forgets-deletions-silently", promise: 1, detectors: watchDetectors},
	{name: "watch-goes-back-at-lagging-replica", promise: 1, detectors: watchDetectors},
	{name: "watch-ignores-deletions", promise: 1, detectors: watchDetectors},
	{name: "watch-page-overwrites-later-change", promise: 1, detectors: watchDetectors},
	{name: "watch-stays-at-isolated-replica", promise: 1, detectors: watchDetectors},
	{name: "watch-survives-state-transfer", promise: 1, detectors: watchDetectors},
}
