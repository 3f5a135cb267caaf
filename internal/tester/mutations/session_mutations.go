package main

var sessionMutations = []mutation{
	{
		name: "report-unknown-as-refused", promise: 3, path: "internal/core/session/exchange.go",
		original:    "(e.wasUnknown || e.unansweredSends != 0)",
		replacement: "e.wasUnknown",
	},
	{
		name: "reused-id-is-a-rerun", promise: 4, path: "internal/core/session/attempt_result.go",
		original:    "Fingerprint: reads.fingerprint,",
		replacement: "",
	},
}
