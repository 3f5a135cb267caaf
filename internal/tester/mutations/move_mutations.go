package main

// moveMutations remove the rules that keep the former holder of a moved replica out of its group.
var moveMutations = []definition{
	{name: "incarnation-omits-generation", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "new-holder-trusts-marker", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "partial-catch-up-counts-as-data", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "holder-ignores-later-disk", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "former-holder-proposes-again", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "retired-holder-answers", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "retired-holder-requests", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "override-revives-retired-holder", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
}
