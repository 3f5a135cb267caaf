package main

var sessionMutations = []definition{
	{name: "lookup-ignores-announcements", promise: 3, detectors: []*detector{lookupDetector}},
	{name: "merged-page-passes-in-doubt-row", promise: 1},
	{name: "scan-ends-at-in-doubt-row", promise: 1},
	{name: "report-unknown-as-refused", promise: 3},
	{name: "reused-id-is-a-rerun", promise: 4, detectors: []*detector{lookupDetector}},
	{name: "equal-request-ignores-the-fingerprint", promise: 4, test: "OtherFingerprint"},
	{name: "own-attempt-is-a-mismatch", promise: 4, detectors: []*detector{transactDetector}},
	{name: "mixed-delta-reserves-only-its-sum", promise: 2},
	{name: "refusal-assumes-no-outcome", promise: 3, test: "RefusalSaysWhetherItsIDWasChecked", detectors: []*detector{scenarioDetector}},
	{name: "resent-commit-overtakes-first-copy", promise: 3, test: "BurstOnTenHotKeysEndsAsCommitOrTimeout", detectors: []*detector{hotKeyBurstDetector}},
	{name: "commit-is-sent-just-before-deadline", promise: 3, test: "TransactThatIsReadyJustBeforeItsDeadlineIsNotUnknown", detectors: []*detector{hotKeyBurstDetector}},
}

var hotKeyBurstDetector = newTestDetector("hot-key bursts", scenarioPackage, "-test.run", "TestBurstOnTenHotKeys|JustBeforeItsDeadline")

var lookupDetector = newTestDetector("lookup scenarios", scenarioPackage, "-test.run", "TestOutcomeLookup|ReusedID")

var transactDetector = newTestDetector("transact tests", "./internal/core/session/transact")
