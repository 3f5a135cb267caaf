package main

var sessionMutations = []mutation{
	{
		name: "report-unknown-as-refused", promise: 3, path: "internal/core/session/exchange.go",
		original:    "(e.wasUnknown || e.unansweredSends != 0)",
		replacement: "e.wasUnknown",
	},
}
