package main

var (
	claimDetectors  = []*detector{newTestDetector("claim scenarios", scenarioPackage, "-test.run", "TestClaim|TestFare")}
	choiceDetectors = []*detector{newTestDetector("choice tests", "./internal/core/lock", "-test.skip", "Model|SerialExecution")}
	modelDetectors  = []*detector{newTestDetector("data model tests", "./kv")}
)

var selectionMutations = []definition{
	{name: "reserved-bits-cause-rejection", promise: 5, detectors: claimDetectors},
	{name: "release-reserves-no-bits", promise: 2, detectors: choiceDetectors},
	{name: "bit-operation-ignores-own-changes", promise: 2, detectors: claimDetectors},
	{name: "bit-operation-changes-shared-value", promise: 1, detectors: modelDetectors},
	{name: "claim-crosses-a-group", promise: 2, detectors: modelDetectors},
	{name: "preferred-units-cause-rejection", promise: 5, detectors: choiceDetectors},
	{name: "waiter-misses-freed-bits", promise: 5, detectors: claimDetectors},
	{name: "choice-ignores-prepared-put", promise: 5, detectors: choiceDetectors},
	{name: "drain-passes-bit-releases", promise: 6, detectors: choiceDetectors},
	{name: "strict-drain-passes-younger-choices", promise: 6, detectors: choiceDetectors},
	{name: "no-choice-is-parked", promise: 6, detectors: choiceDetectors},
	{name: "oldest-choice-is-parked", promise: 6, detectors: choiceDetectors},
	{name: "parked-choice-is-forgotten", promise: 6, detectors: choiceDetectors},
	{name: "lookup-misses-parked-branch", promise: 3, detectors: choiceDetectors},
	{name: "branch-reserves-contended-fare", promise: 6, detectors: choiceDetectors},
	{name: "drain-divides-return-group", promise: 6, detectors: choiceDetectors},
	{name: "skipped-fare-overtakes-return-group", promise: 6, detectors: choiceDetectors},
	{name: "returns-form-no-groups", promise: 6, detectors: claimDetectors},
	{name: "aborted-claims-cause-no-scarcity", promise: 6, detectors: claimDetectors},
	{name: "rejection-locks-only-the-first-candidate", promise: 5, detectors: claimDetectors},
	{name: "prepare-record-omits-selection", promise: 2, detectors: claimDetectors},
	{name: "selection-has-expanded-index", promise: 4, detectors: claimDetectors},
	{name: "feed-has-unresolved-operations", promise: 1, detectors: claimDetectors},
	{name: "barrier-sees-unresolved-operations", promise: 1, detectors: claimDetectors},
	{name: "barrier-read-restores-row-before-claim", promise: 1, detectors: claimDetectors},
	{name: "bit-row-repeats-delta-counts", promise: 1, detectors: claimDetectors},
	{name: "reversal-frees-other-units", promise: 2, detectors: claimDetectors},
	{name: "update-replaces-bit-row", promise: 2, detectors: claimDetectors},
	{name: "derived-row-loses-its-creation", promise: 2, detectors: claimDetectors},
	{name: "staged-row-loses-its-creation", promise: 2, detectors: claimDetectors},
	{name: "put-omits-selections", promise: 1, detectors: claimDetectors},
	{name: "derived-row-omits-selections", promise: 1, detectors: claimDetectors},
	{name: "handoff-omits-selections", promise: 1, detectors: claimDetectors},
	{name: "held-put-overwrites-row", promise: 2, detectors: claimDetectors},
	{name: "held-put-is-permanent", promise: 2, detectors: claimDetectors},
	{name: "reversal-deletes-replaced-row", promise: 2, detectors: claimDetectors},
	{name: "add-first-skips-key-that-may-fit", promise: 1, detectors: claimDetectors},
	{name: "add-first-unlocks-skipped-key", promise: 1, detectors: claimDetectors},
	{name: "prepare-record-omits-skipped-key", promise: 1, detectors: claimDetectors},
	{name: "addition-crosses-undecided-condition", promise: 2, detectors: claimDetectors},
	{name: "member-ignores-result-bounds", promise: 2, detectors: claimDetectors},
}
