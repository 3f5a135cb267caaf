package main

var scarcityMutations = []definition{
	{name: "trial-commits", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "trial-validates-no-read", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "restored-trial-is-exclusive", promise: 2, detectors: []*detector{oneRoundDetector, simulatorDetector}},
	{name: "deferred-vote-is-final", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "resumed-prepare-omits-steps", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "resumed-request-skips-its-guards", promise: 2, detectors: []*detector{simulatorDetector}},
	{name: "resumed-request-drops-its-contended-keys", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "check-ignores-pending-deltas", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "early-redirect-had-no-effect", promise: 3, detectors: []*detector{oneRoundDetector, simulatorDetector}},
}
