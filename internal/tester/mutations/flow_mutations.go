package main

var (
	slowLinkDetector = newTestDetector("slow-link scenarios", scenarioPackage, "-test.run", "SlowLink|RoundTripJump")
	epochDetector    = newTestDetector("epoch scenarios", scenarioPackage, "-test.run", "TestEpoch")
)

var flowMutations = []definition{
	{name: "admission-counts-proposed-batches", promise: 6, detectors: []*detector{slowLinkDetector}},
	{name: "round-trip-jump-counts-as-queueing", promise: 6, detectors: []*detector{newTestDetector("limit tests", "./internal/core/flow")}},
	{name: "epoch-has-many-entries", promise: 6, detectors: []*detector{epochDetector}},
	{name: "leader-awaits-overdue-epoch", promise: 6, detectors: []*detector{epochDetector}},
}
