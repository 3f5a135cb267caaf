package main

var scarcityMutations = []mutation{
	{
		name: "deferred-vote-is-final", promise: 2, path: "internal/core/txn/commit/unit_wait.go", needsOnlySimulator: true,
		original:    "t.setState(p, voterDeferred)",
		replacement: "t.setState(p, voterFinished)",
	},
	{
		name: "resumed-prepare-omits-steps", promise: 2, path: "internal/core/txn/commit/unit_wait.go", needsOnlySimulator: true,
		original:    "t.setState(p, voterAsked)\n\t\t\tt.sendPrepare(p)",
		replacement: "t.setState(p, voterAsked); failure := t.failure; t.failure.Reason = kv.FailureRowExists; t.sendPrepare(p); t.failure = failure",
	},
	{
		name: "resumed-request-skips-its-guards", promise: 2, path: "internal/core/lock/scarcity.go", needsOnlySimulator: true,
		original:    "return t.evaluateWaiter(r)",
		replacement: "t.dequeueRequest(r); t.grantLocks(r); return Granted",
	},
	{
		name: "early-redirect-had-no-effect", promise: 3, path: "internal/core/txn/commit/intent.go", needsOneRoundTests: true,
		original:    "wire.CodeEarlyRedirect",
		replacement: "wire.CodeRedirect",
	},
}
