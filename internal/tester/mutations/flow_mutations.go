package main

var (
	slowLinkDetector      = newTestDetector("slow-link scenarios", scenarioPackage, "-test.run", "SlowLink|RoundTripJump")
	roundTripJumpDetector = newTestDetector("round-trip jump scenario", scenarioPackage, "-test.run", "RoundTripJumpAtHighRate")
	epochDetector         = newTestDetector("epoch scenarios", scenarioPackage, "-test.run", "TestEpoch")
	writeLimitDetector    = newTestDetector("write limit scenarios", scenarioPackage, "-test.run", "TestWriteLimit")
)

var flowMutations = []definition{
	{name: "admission-counts-proposed-batches", promise: 6, detectors: []*detector{slowLinkDetector}},
	{name: "rows-in-doubt-fill-the-budget", promise: 6, detectors: []*detector{newTestDetector("tests of rows in doubt", "./internal/core/txn", "-test.run", "TestPreparedRowsInDoubt")}},
	{name: "busy-log-stops-paced-requests", promise: 6, detectors: []*detector{newTestDetector("tests of a busy log", "./internal/core/txn", "-test.run", "TestPacedRequests")}},
	{name: "costly-request-is-not-paced", promise: 6, detectors: []*detector{newTestDetector("cost tests", "./internal/core/txn", "-test.run", "TestWideSearches")}},
	{name: "choice-repeats-earlier-steps", promise: 6, detectors: []*detector{newTestDetector("projection tests", "./internal/core/lock", "-test.run", "TestChoicesEvaluate")}},
	{name: "round-trip-jump-counts-as-queueing", promise: 6, detectors: []*detector{newTestDetector("limit tests", "./internal/core/flow")}},
	{name: "limit-ignores-work-in-transit", promise: 6, detectors: []*detector{roundTripJumpDetector}},
	{name: "window-ignores-work-in-transit", promise: 6, detectors: []*detector{roundTripJumpDetector}},
	{name: "admission-ignores-the-write-limit", promise: 6, detectors: []*detector{writeLimitDetector}},
	{name: "prepares-ignore-the-write-limit", promise: 6, detectors: []*detector{writeLimitDetector}},
	{name: "write-limit-has-no-reserve", promise: 6, detectors: []*detector{writeLimitDetector}},
	{name: "leader-leaves-for-an-equally-slow-store", promise: 6, detectors: []*detector{writeLimitDetector}},
	{name: "epoch-has-many-entries", promise: 6, detectors: []*detector{epochDetector}},
	{name: "leader-awaits-overdue-epoch", promise: 6, detectors: []*detector{epochDetector}},
}
