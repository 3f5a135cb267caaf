package main

import "context"

var (
	catalogDetector    = newTestDetector("catalog", "./internal/ops/catalog", "-test.run=MemoryStore")
	controllerDetector = newTestDetector("controller", "./internal/ops/controller")
	scrubDetector      = newTestDetector("scrub tests", replicaPackage, "-test.run", "TestScrub|TestDamage")
	agentDetector      = &detector{"agent", getAgentCommand, summarizeTests}
)

// getAgentCommand runs a test whose agents have the mutation.
func getAgentCommand(ctx context.Context, b *builder, s *settings) ([]string, error) {
	binaryPath, err := b.buildBinary(ctx, "./cmd/puckett", "build")
	if err != nil {
		return nil, err
	}
	testCommand, err := newTestDetector("", "./internal/ops/agent", "-test.run=FormerDirectory").getCommand(ctx, b, s)
	return append([]string{"env", "PUCKETT_TEST_EXECUTABLE=" + binaryPath}, testCommand...), err
}

var catalogMutations = []definition{
	{name: "catalog-skips-version-check", promise: 1, detectors: []*detector{catalogDetector}},
	{name: "replace-without-retirement", promise: 1, detectors: []*detector{controllerDetector, simulatorDetector}},
	{name: "agent-deletes-before-rejoin", promise: 1, detectors: []*detector{agentDetector}},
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
