package main

var barrierUnitDetectors = []*detector{newTestDetector("barrier tests", "./internal/core/txn", "-test.run", "^TestBarrier")}

var barrierMutations = []definition{
	{name: "barrier-read-defers-no-decision", promise: 1, test: "RuleBarrierReadHasNoCommit"},
	{name: "cut-defers-no-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "full-barrier-defers-no-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "restore-point-defers-no-decision", promise: 1, test: "RuleRestorePoint"},
	{name: "barrier-survives-its-deferral-timeout", promise: 1, test: "RuleBarrierReadHasNoCommit"},
	{name: "barrier-is-released-without-confirmation", promise: 1, test: "RuleDeposedLeaderConfirmsNoBarrierRead"},
	{name: "barrier-read-ignores-deferred-decision", promise: 1, test: "RuleLaterBarrier"},
	{name: "feed-resolves-past-deferred-decision", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "barrier-read-ignores-prepared-writer", promise: 1},
	{name: "barrier-read-keeps-later-delta", promise: 1},
	{name: "barrier-read-keeps-later-put", promise: 1},
	{name: "barrier-read-reveals-an-unlogged-decision", promise: 1, test: "RuleLaterBarrier"},
	{name: "barrier-read-trusts-an-abort", promise: 1, test: "RuleDeposedLeaderAnswersNoBarrierRead"},
	{name: "barrier-read-ends-before-confirmation", promise: 1, test: "RuleBarrierReadHasNoCommit"},
	{name: "barrier-read-trusts-its-preview", promise: 1, test: "RuleBarrierReadDiscards"},
	{name: "barrier-read-is-armed-late", promise: 1, test: "RuleBarrierReadIsArmed"},
	{name: "barrier-read-exceeds-the-reserved-timestamps", promise: 1, test: "RuleDeposedLeaderAnswersNoLaterBarrierRead"},
	{name: "barrier-read-trusts-an-earlier-reply", promise: 1, test: "RuleBarrierReadWaitsFor"},
	{name: "decided-attempt-commits-above-the-clock", promise: 1, test: "RuleBarrierReadWaitsFor"},
	{name: "running-attempt-commits-above-the-clock", promise: 1, test: "RuleCutAndBarrierReadWaitForAnIntent"},
	{name: "undo-record-spans-a-barrier", promise: 1, test: "RuleBarrierReadUndoes"},
	{name: "shared-barrier-covers-one-request", promise: 1, test: "RuleSharedBarrier"},
	{name: "shared-barrier-omits-a-new-shard", promise: 1, detectors: barrierUnitDetectors},
	{name: "barrier-spans-two-terms", promise: 1, detectors: barrierUnitDetectors},
	{name: "write-ties-with-barrier", promise: 1, detectors: []*detector{scenarioDetector, simulatorDetector}},
}
