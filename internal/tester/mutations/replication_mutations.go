package main

var upgradeDetector = newTestDetector("upgrade scenarios", scenarioPackage, "-test.run", "ActivatesTheFormat")

var replicationMutations = []definition{
	{name: "acknowledge-before-sync", promise: 1},
	{name: "vote-with-empty-disk", promise: 1},
	{name: "lease-ignores-vote-request", promise: 6, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "trust-old-disk", promise: 1},
	{name: "unfragmented-append", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "accept-fragment-at-any-offset", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "state-transfer-silent-during-read", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "stalled-state-transfer-continues", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "late-installation-keeps-stall-timeout", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "ready-behind-leader", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "replica-accepts-inactive-format", promise: 1, detectors: []*detector{simulatorDetector, upgradeDetector}},
	{name: "format-is-raised-by-followers-alone", promise: 1, detectors: []*detector{upgradeDetector}},
	{name: "serve-before-catching-up", promise: 1},
}
