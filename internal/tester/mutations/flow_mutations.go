package main

var slowLinkDetector = newTestDetector("slow-link scenarios", scenarioPackage, "-test.run", "SlowLink|RoundTripJump")

var flowMutations = []definition{
	{name: "admission-counts-proposed-batches", promise: 6, detectors: []*detector{slowLinkDetector}},
	{name: "round-trip-jump-counts-as-queueing", promise: 6, detectors: []*detector{slowLinkDetector}},
}
