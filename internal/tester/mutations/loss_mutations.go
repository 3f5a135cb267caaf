package main

// lossMutations remove the rules that keep an accepted loss of commits from affecting later ones.
var lossMutations = []definition{
	{name: "override-keeps-history", promise: 1, detectors: []*detector{lossDetector}},
	{name: "two-empty-disks-keep-history", promise: 1, detectors: []*detector{lossDetector}},
	{name: "outdated-disks-serve", promise: 1, detectors: []*detector{lossDetector}},
	{name: "replacement-accepts-later-loss", promise: 1, detectors: []*detector{lossDetector}},
	{name: "lowered-floor-keeps-history", promise: 1, detectors: []*detector{lossDetector}},
	{name: "recorded-history-is-ignored", promise: 1, detectors: []*detector{lossDetector}},
	{name: "history-is-not-recorded", promise: 1, detectors: []*detector{lossDetector}},
	{name: "reinstalled-machine-trusts-one-peer", promise: 1, detectors: []*detector{lossDetector}},
	{name: "exclusion-survives-history", promise: 1, detectors: []*detector{lossDetector}},
	{name: "abandoned-entry-is-accepted", promise: 1, detectors: []*detector{lossDetector}},
	{name: "history-keeps-clock", promise: 1, detectors: []*detector{lossScenarioDetector}},
	{name: "history-trusts-wall-clock", promise: 1, detectors: []*detector{lossScenarioDetector}},
	{name: "history-keeps-feeds", promise: 1, detectors: []*detector{lossScenarioDetector}},
	{name: "barrier-read-keeps-the-delta-count-gap", promise: 1, detectors: []*detector{lossScenarioDetector}},
	{name: "history-repeats-delta-counts", promise: 1, detectors: []*detector{lossScenarioDetector}},
	{name: "checkpoint-omits-history", promise: 1, detectors: []*detector{lossScenarioDetector}},
}
