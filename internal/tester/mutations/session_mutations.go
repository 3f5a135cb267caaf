package main

var sessionMutations = []definition{
	{
		name: "lookup-ignores-announcements", promise: 3, path: "internal/core/txn/read/reader.go",
		original:    " || r.manager.IsAnnounced(request.TransactionID)",
		replacement: "",
	},
	{
		name: "merged-page-passes-in-doubt-row", promise: 1, path: "internal/core/session/scan/scan.go",
		original:    "entry.Key >= c.refusedKey",
		replacement: "false",
	},
	{
		name: "scan-ends-at-in-doubt-row", promise: 1, path: "internal/core/txn/read/scan.go",
		original:    "stored.NextKey = page.selection.EndKey",
		replacement: "",
	},
	{
		name: "report-unknown-as-refused", promise: 3, path: "internal/core/session/exchange/exchange.go",
		original:    "(e.WasUnknown || e.unansweredSends != 0)",
		replacement: "e.WasUnknown",
	},
	{
		name: "reused-id-is-a-rerun", promise: 4, path: "internal/core/session/transact/attempt_result.go",
		original:    "Fingerprint: reads.fingerprint,",
		replacement: "",
	},
	{name: "own-attempt-is-a-mismatch", promise: 4, detectors: []*detector{transactDetector}},
	{name: "refusal-assumes-no-outcome", promise: 3, detectors: []*detector{scenarioDetector}},
}

var transactDetector = newTestDetector("transact tests", "./internal/core/session/transact")
