package main

var forwardingMutations = []definition{
	{name: "client-uses-no-forwarder", promise: 6, detectors: forwardingScenarios},
	{name: "end-of-silence-hides-loss", promise: 6, detectors: forwardingScenarios},
	{name: "reply-ignores-forwarder", promise: 6, detectors: forwardingScenarios},
	{name: "reply-path-renews-itself", promise: 6, detectors: forwardingScenarios},
	{name: "forwarded-path-never-returns", promise: 6, detectors: forwardingScenarios},
	{name: "large-message-causes-path-switch", promise: 6, detectors: forwardingTests},
	{name: "stalled-transfer-explains-silence", promise: 6, detectors: forwardingTests},
	{name: "connection-id-is-the-address", promise: 3, detectors: forwardingTests},
	{name: "client-may-name-a-source", promise: 1, detectors: forwardingTests},
	{name: "forwarded-client-is-admin", promise: 1, detectors: forwardingTests},
}

var (
	forwardingScenarios = []*detector{newTestDetector("forwarding scenarios", scenarioPackage, "-test.run", "TestForwarding")}
	forwardingTests     = []*detector{newTestDetector("forwarding tests", "./internal/core/forward")}
)
