package main

const boundsPath = "internal/core/txn/read/bounds.go"

var boundsMutations = []mutation{
	{
		name: "bounds-reveal-an-unlogged-decision", promise: 1, path: boundsPath,
		original:    "!r.log.IsApplied(lastDecisionBatch) ||",
		replacement: "",
	},
	{
		name: "bounds-exceed-the-reserved-timestamps", promise: 1, path: boundsPath,
		original:    "r.log.GetClock() > r.state.GetReservedClock() ||",
		replacement: "",
	},
	{
		name: "bounds-use-an-earlier-check", promise: 1, path: boundsPath,
		original:    "codec.AppendUint(r.unconfirmed, r.lastSequence+1)",
		replacement: "codec.AppendUint(r.unconfirmed, r.lastSequence)",
	},
	{
		name: "follower-confirms-an-earlier-term", promise: 1, path: "internal/core/replica/leadership_check.go",
		original:    "term == r.state.term &&",
		replacement: "",
	},
}
