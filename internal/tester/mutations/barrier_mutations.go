package main

var barrierMutations = []definition{
	{name: "barrier-read-defers-no-decision", promise: 1},
	{name: "cut-defers-no-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "full-barrier-defers-no-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "restore-point-defers-no-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "barrier-survives-its-deferral-timeout", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "barrier-is-released-without-batch", promise: 1},
	{name: "barrier-read-ignores-deferred-decision", promise: 1},
	{name: "feed-resolves-past-deferred-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "barrier-read-ignores-prepared-writer", promise: 1},
	{name: "barrier-read-keeps-later-delta", promise: 1},
	{name: "barrier-read-keeps-later-put", promise: 1},
	{name: "barrier-read-reveals-an-unlogged-decision", promise: 1},
	{name: "barrier-read-trusts-an-abort", promise: 1, detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "barrier-read-ends-before-confirmation", promise: 1},
	{name: "write-ties-with-barrier", promise: 1, detectors: []*detector{scenarioDetector, simulatorDetector}},
}
