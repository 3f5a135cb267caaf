package main

var deletionMutations = []definition{
	{name: "scan-omits-import-ids", promise: 4, test: "OnlyTheIDsOfImportsCanBeListed", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "deletion-trusts-its-scan", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "deletion-accepts-handed-off-row", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "deletion-advances-no-clock", promise: 1, detectors: []*detector{simulatorDetector}},
}
