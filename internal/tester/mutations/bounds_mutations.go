package main

const leadershipCheckPath = "internal/core/txn/batchlog/leadership_check.go"

var boundsMutations = []definition{
	{
		name: "bounds-reveal-an-unlogged-decision", promise: 1, path: "internal/core/txn/read/bounds.go",
		original:    "r.log.AllowsLeadershipCheck(lastDecisionBatch)",
		replacement: "r.log.AllowsLeadershipCheck(0)",
	},
	{
		name: "bounds-exceed-the-reserved-timestamps", promise: 1, path: leadershipCheckPath,
		original:    "log.clock <= log.state.GetReservedClock() &&",
		replacement: "",
	},
	{
		name: "bounds-use-an-earlier-check", promise: 1, path: leadershipCheckPath,
		original:    "codec.AppendUint(queue.unconfirmed, queue.lastSequence+1)",
		replacement: "codec.AppendUint(queue.unconfirmed, queue.lastSequence)",
	},
	{
		name: "follower-confirms-an-earlier-term", promise: 1, path: "internal/core/replica/leadership_check.go",
		original:    "term == r.state.term &&",
		replacement: "",
	},
}
