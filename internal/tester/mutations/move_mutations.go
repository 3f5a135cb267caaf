package main

var retirementDetector = newTestDetector("retirement tests", replicaPackage, "-test.skip", "RandomFaults", "-test.run", "Retire|NewInstance")

// moveMutations remove the rules that keep the former holder of a moved or retired replica out of its group.
var moveMutations = []definition{
	{name: "retire-before-confirmation", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "report-retirement-before-sync", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "retirement-spans-two-exclusions", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "retirement-spans-a-handshake", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "readmit-retired-instance", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "survivor-forgets-retirement", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "new-instance-completes-old-exclusion", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "new-instance-counts-as-loss", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "new-instance-ignores-peer-generations", promise: 1, detectors: []*detector{retirementDetector}},
	{name: "incarnation-omits-generation", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "new-holder-trusts-marker", promise: 1, detectors: []*detector{simulatorDetector, rejoinDetector}},
	{name: "partial-catch-up-counts-as-data", promise: 1, test: "OldDiskWithoutEvidenceIsMissingDataBelowItsMinLogPosition", detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "holder-ignores-later-disk", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "former-holder-proposes-again", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "retired-holder-answers", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "retired-holder-requests", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
	{name: "override-revives-retired-holder", promise: 1, detectors: []*detector{rejoinDetector, simulatorDetector}},
}
