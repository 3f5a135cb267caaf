package main

var scanRangeDetector = newTestDetector("range scenarios", scenarioPackage, "-test.run", "TestRangeScan")

var snapshotMutations = []definition{
	{name: "lagging-replica-has-lost-the-cut", promise: 1, test: "RuleOpenCutSurvivesReplicasThatLag", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "snapshot-key-read-ignores-preserved-row", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "snapshot-scan-reads-current-rows", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "snapshot-read-precedes-its-renewals", promise: 1, test: "ShortLivedSessionRenewsASnapshotOnAllShards", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "snapshot-read-ignores-renewal-in-progress", promise: 1, test: "ConcurrentSnapshotReadWaitsForTheRenewalInProgress", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "follower-reports-no-expired-snapshot", promise: 1, test: "SnapshotAgeLimitHoldsUnderALeaderThatReplayedTheOpening", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "moved-cut-keeps-its-timestamp", promise: 1, test: "SnapshotOpensWhileAnotherClientAdvancesAClock", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "snapshot-omits-active-holds", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "reverse-snapshot-scan-reads-current-rows", promise: 2, detectors: []*detector{scanRangeDetector}},
	{name: "reverse-scan-skips-in-doubt-rows", promise: 1, detectors: []*detector{scanRangeDetector}},
	{name: "snapshot-page-exceeds-its-prefix", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "pause-expires-a-snapshot", promise: 1, test: "SnapshotOutlastsAPauseOfOneShard"},
	{name: "removed-shard-expires-a-snapshot", promise: 1, detectors: []*detector{newTestDetector("cut tests", "./internal/core/session/cut")}},
}
