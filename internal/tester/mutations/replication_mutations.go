package main

var upgradeDetector = newTestDetector("upgrade scenarios", scenarioPackage, "-test.run", "ActivatesTheFormat")

var replicationMutations = []definition{
	{name: "acknowledge-before-sync", promise: 1},
	{name: "vote-with-empty-disk", promise: 1},
	{name: "lease-ignores-vote-request", promise: 6, test: "LateCandidateCausesNoLongStall", detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "trust-old-disk", promise: 1},
	{name: "unfragmented-append", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "accept-fragment-at-any-offset", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "state-transfer-silent-during-read", promise: 1, test: "StateTransferOutlastsSlowChunkRead", detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "stalled-state-transfer-continues", promise: 1, test: "StalledStateTransferRetainsNoOldEntries", detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "late-installation-keeps-stall-timeout", promise: 1, test: "InstallationThatOutlastsTheStallTimeoutIsNotRepeatedIndefinitely", detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "ready-behind-leader", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "replica-accepts-inactive-format", promise: 1, detectors: []*detector{upgradeDetector, simulatorDetector}},
	{name: "format-is-raised-by-followers-alone", promise: 1, detectors: []*detector{upgradeDetector}},
	{name: "new-group-has-the-latest-format", promise: 1, test: "RuleGrowthKeepsTheFormat"},
	{name: "serve-before-catching-up", promise: 1},
}
