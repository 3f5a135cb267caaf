package main

var sessionMutations = []mutation{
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
}
