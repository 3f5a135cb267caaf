package main

var lockMutations = []definition{
	{name: "ignore-recorded-outcome", promise: 4},
	{name: "load-overwrites-later-write", promise: 1},
	{name: "read-ignores-prepared-writer", promise: 1},
	{name: "absent-row-has-no-version", promise: 1, test: "RuleAbsentRowHasAVersion"},
	{name: "absent-version-omits-term", promise: 1, test: "RuleAbsentRowHasAVersion", detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "skip-validation", promise: 1},
	{name: "drop-read-locks-at-prepare", promise: 1},
	{name: "sold-out-for-reserved-units", promise: 5},
	{name: "escrow-reserves-nothing", promise: 2},
	{name: "escrow-ignores-prepared-put", promise: 5},
	{name: "addition-wraps-around", promise: 2},
	{name: "set-bounds-takes-delta-lock", promise: 2},
	{name: "set-bounds-keeps-version", promise: 1},
	{name: "put-that-keeps-bounds-is-blind", promise: 2},
	{name: "decide-before-own-units", promise: 2},
	{name: "handoff-survives-abort", promise: 1},
	{name: "new-arrival-overtakes-waiter", promise: 6, test: "Case07"},
	{name: "wait-for-in-doubt-holder", promise: 6, test: "GroupOfASilentCoordinatorIsInDoubt", detectors: []*detector{scenarioDetector, simulatorDetector}},
}
