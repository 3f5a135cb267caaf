package main

var blockMutations = []definition{
	{name: "block-is-overspent", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "block-is-spent-before-its-vote", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "block-serves-both-directions", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "block-serves-any-operation", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "block-replaces-validation", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "block-closes-with-reservations", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "recovery-spends-no-block", promise: 2, detectors: []*detector{simulatorDetector, oneRoundDetector}},
	{name: "recovery-delivers-reserved-block", promise: 2, detectors: []*detector{simulatorDetector, oneRoundDetector}},
	{name: "recall-wounds-no-reservation", promise: 6, detectors: []*detector{oneRoundDetector, simulatorDetector}},
	{name: "block-in-recovery-is-never-in-doubt", promise: 6, detectors: []*detector{oneRoundDetector, simulatorDetector}},
	{name: "block-logs-only-its-first-addition", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "open-block-is-presumed-aborted", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "block-vote-does-not-advance-clock", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "block-usage-spans-a-barrier", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "intent-omits-reservations", promise: 2, detectors: []*detector{simulatorDetector, oneRoundDetector}},
	{name: "block-never-expires", promise: 3, detectors: []*detector{simulatorDetector}},
	{name: "block-counts-as-one-addition", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "barrier-read-undoes-a-whole-block", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "scan-ignores-blocks", promise: 1, detectors: []*detector{simulatorDetector}},
}
