package main

var scarcityMutations = []definition{
	{
		name: "trial-commits", promise: 1, path: "internal/core/txn/commit/outcome.go", detectors: []*detector{simulatorDetector},
		original:    "case t.locks.IsDryRun && t.failure.Reason == kv.FailureNone:",
		replacement: "case false:",
	},
	{
		name: "trial-validates-no-read", promise: 1, path: "internal/core/lock/table.go", detectors: []*detector{simulatorDetector},
		original:    "c.read != nil {\n\t\t\tc.mode = ModeShared",
		replacement: "c.read != nil {\n\t\t\tc.mode, c.read = ModeShared, nil",
	},
	{
		name: "restored-trial-is-exclusive", promise: 2, path: participantPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "b.locks.Failure = failure",
		replacement: "b.locks.Failure, b.locks.IsDryRun = failure, false",
	},
	{
		name: "deferred-vote-is-final", promise: 2, path: "internal/core/txn/commit/unit_wait.go", detectors: []*detector{simulatorDetector},
		original:    "t.setState(p, voterDeferred)",
		replacement: "t.setState(p, voterFinished)",
	},
	{
		name: "resumed-prepare-omits-steps", promise: 2, path: "internal/core/txn/commit/unit_wait.go", detectors: []*detector{simulatorDetector},
		original:    "t.setState(p, voterAsked)\n\t\t\tt.sendPrepare(p)",
		replacement: "t.setState(p, voterAsked); failure := t.failure; t.failure.Reason = kv.FailureRowExists; t.sendPrepare(p); t.failure = failure",
	},
	{
		name: "resumed-request-skips-its-guards", promise: 2, path: "internal/core/lock/scarcity.go", detectors: []*detector{simulatorDetector},
		original:    "return t.evaluateWaiter(r)",
		replacement: "t.dequeueRequest(r); t.grantLocks(r); return Granted",
	},
	{
		name: "resumed-request-drops-its-contended-keys", promise: 1, path: "internal/core/lock/scarcity.go", detectors: []*detector{simulatorDetector},
		original:    "isRejected && c.entry.Key != r.OutcomeKey",
		replacement: "c.entry.contentionScore > 0",
	},
	{
		name: "check-ignores-pending-deltas", promise: 1, path: "internal/core/lock/evaluate.go", detectors: []*detector{simulatorDetector},
		original:    "return step.Kind == kv.OperationCheckAbsent ||",
		replacement: "return step.Kind == kv.OperationAdd || step.Kind == kv.OperationCheckAbsent ||",
	},
	{
		name: "early-redirect-had-no-effect", promise: 3, path: "internal/core/txn/commit/intent.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "wire.CodeEarlyRedirect",
		replacement: "wire.CodeRedirect",
	},
}
