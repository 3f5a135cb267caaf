package main

var (
	// groupDetectors has the scenarios of members, and those of the rules that they share with branches.
	groupDetectors     = []*detector{newTestDetector("group scenarios", scenarioPackage, "-test.run", "^TestGroup|^TestRuleDeposed(Coordinator|LeaderAnswersNoBarrierRead)")}
	groupUnitDetectors = []*detector{newTestDetector("group tests", "./internal/core/txn", "-test.run", "^TestGroups")}
)

var groupMutations = []definition{
	{name: "vote-before-group-is-durable", promise: 1, detectors: groupDetectors},
	{name: "wound-precedes-the-group-record", promise: 1, detectors: groupDetectors},
	{name: "new-leader-forgets-groups", promise: 2, detectors: groupDetectors},
	{name: "restored-group-is-silent", promise: 6, detectors: groupDetectors},
	{name: "group-reuses-an-address", promise: 2, detectors: groupDetectors},
	{name: "commit-names-only-the-attempt", promise: 2, detectors: groupDetectors},
	{name: "abort-names-only-the-attempt", promise: 2, detectors: groupDetectors},
	{name: "new-leader-forgets-member-commits", promise: 2, detectors: groupDetectors},
	{name: "surplus-member-is-ignored", promise: 6, detectors: groupDetectors},
	{name: "repeated-vote-is-aborted", promise: 2, detectors: groupDetectors},
	{name: "vote-aborts-unlogged-commit", promise: 2, detectors: groupDetectors},
	{name: "deposed-leader-presumes-abort", promise: 2, detectors: groupDetectors},
	{name: "commit-waits-for-the-group", promise: 6, detectors: groupDetectors},
	{name: "commit-ends-the-group", promise: 2, detectors: groupDetectors},
	{name: "partial-decision-is-not-logged", promise: 2, detectors: groupDetectors},
	{name: "checkpoint-omits-group-progress", promise: 2, detectors: groupDetectors},
	{name: "commit-before-decision-is-durable", promise: 1, detectors: groupDetectors},
	{name: "acknowledgement-covers-the-group", promise: 2, detectors: groupDetectors},
	{name: "exclusive-lock-ignores-members", promise: 1, detectors: groupDetectors},
	{name: "branch-ignores-members", promise: 2, detectors: groupDetectors},
	{name: "member-ignores-other-locks", promise: 1, detectors: groupDetectors},
	{name: "member-overtakes-waiter", promise: 6, detectors: groupDetectors},
	{name: "member-reverses-on-replaced-counter", promise: 2, detectors: groupDetectors},
	{name: "vote-timestamp-precedes-members", promise: 1, detectors: groupDetectors},
	{name: "group-has-one-commit-timestamp", promise: 1, detectors: groupDetectors},
	{name: "cut-ignores-members", promise: 1, detectors: groupDetectors},
	{name: "barrier-read-ignores-members", promise: 1, detectors: groupDetectors},
	{name: "scan-ignores-members", promise: 1, detectors: groupDetectors},
	{name: "barrier-read-trusts-a-member-abort", promise: 1, detectors: groupDetectors},
	{name: "restored-vote-omits-selection", promise: 2, detectors: groupDetectors},
	{name: "later-vote-replaces-selection", promise: 2, detectors: groupDetectors},
	{name: "member-selects-reserved-bits", promise: 2, detectors: groupDetectors},
	{name: "member-changes-reserved-bits", promise: 2, detectors: groupDetectors},
	{name: "member-releases-on-replaced-row", promise: 2, detectors: groupDetectors},
	{name: "barrier-read-keeps-later-member-bits", promise: 1, detectors: groupDetectors},
	{name: "member-is-never-wounded", promise: 6, detectors: groupDetectors},
	{name: "member-is-never-in-doubt", promise: 6, detectors: groupDetectors},
	{name: "member-exceeds-the-budget", promise: 6, detectors: groupUnitDetectors},
}
