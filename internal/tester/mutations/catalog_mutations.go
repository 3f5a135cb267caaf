package main

import "context"

var (
	catalogDetector     = newTestDetector("catalog", "./internal/ops/catalog", "-test.run=MemoryStore")
	controllerDetector  = newTestDetector("controller", "./internal/ops/controller")
	scrubDetector       = newTestDetector("scrub tests", replicaPackage, "-test.run", "TestScrub|TestDamage")
	agentDetector       = newAgentDetector("agent", "FormerDirectory")
	recoveryDetector    = newAgentDetector("catalog recovery", "StoredChangeIsNotConfirmed|OnlyOneHalf")
	jointQuorumDetector = newAgentDetector("change of voters", "CompletedChangeOfVoters|RecoveryOnASpare")
	lostHostsDetector   = newAgentDetector("lost hosts", "DeclaredLost")
)

// newAgentDetector runs the tests that match testPattern, with agents that have the mutation.
func newAgentDetector(name, testPattern string) *detector {
	getCommand := func(ctx context.Context, b *builder, s *settings) ([]string, error) {
		binaryPath, err := b.buildBinary(ctx, "./cmd/puckett", "build")
		if err != nil {
			return nil, err
		}
		testCommand, err := newTestDetector("", "./internal/ops/agent", "-test.run="+testPattern).getCommand(ctx, b, s)
		return append([]string{"env", "PUCKETT_TEST_EXECUTABLE=" + binaryPath}, testCommand...), err
	}
	return &detector{name, getCommand, summarizeTests}
}

var catalogMutations = []definition{
	{name: "catalog-skips-version-check", promise: 1, detectors: []*detector{catalogDetector}},
	{name: "replace-without-retirement", promise: 1, detectors: []*detector{controllerDetector, simulatorDetector}},
	{name: "agent-deletes-before-rejoin", promise: 1, detectors: []*detector{agentDetector}},
	{name: "confirmation-ignores-promise", promise: 1, detectors: []*detector{recoveryDetector}},
	{name: "recovery-needs-no-quorum", promise: 1, detectors: []*detector{recoveryDetector}},
	{name: "change-omits-previous-voters", promise: 1, detectors: []*detector{jointQuorumDetector}},
	{name: "recovery-omits-previous-voters", promise: 1, detectors: []*detector{jointQuorumDetector}},
	{name: "agent-accepts-any-forced-recovery", promise: 1, detectors: []*detector{lostHostsDetector}},
	{name: "scrub-hashes-before-its-index", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "scrub-compares-any-digests", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "scrub-ignores-values", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "scrub-repairs-without-a-majority", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "scrub-counts-a-copy-as-a-witness", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "earlier-format-counts-as-a-witness", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "damaged-leader-continues", promise: 6, detectors: []*detector{scrubDetector}},
	{name: "damaged-follower-serves-rows", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "wrong-rows-may-lead", promise: 1, detectors: []*detector{scrubDetector}},
	{name: "cancel-beside-a-successor", promise: 1, detectors: []*detector{controllerDetector}},
}
