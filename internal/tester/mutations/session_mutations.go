package main

var sessionMutations = []definition{
	{name: "lookup-ignores-announcements", promise: 3},
	{name: "merged-page-passes-in-doubt-row", promise: 1},
	{name: "scan-ends-at-in-doubt-row", promise: 1},
	{name: "report-unknown-as-refused", promise: 3},
	{name: "reused-id-is-a-rerun", promise: 4},
	{name: "own-attempt-is-a-mismatch", promise: 4, detectors: []*detector{transactDetector}},
	{name: "mixed-delta-reserves-only-its-sum", promise: 2},
	{name: "refusal-assumes-no-outcome", promise: 3, detectors: []*detector{scenarioDetector}},
}

var transactDetector = newTestDetector("transact tests", "./internal/core/session/transact")
