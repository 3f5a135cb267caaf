package main

var minTimestampDetector = newTestDetector("session tests", "./internal/core/session/exchange", "-test.run", "MinTimestamp")

var retentionMutations = []definition{
	{name: "min-timestamp-is-not-checked", promise: 3, detectors: []*detector{retentionDetector}},
	{name: "second-shard-trusts-min-timestamp", promise: 3, detectors: []*detector{minTimestampDetector}},
	{name: "silent-shard-makes-min-timestamp-invalid", promise: 6, detectors: []*detector{retentionDetector}},
	{name: "spent-clock-budget-ends-feeds", promise: 3, detectors: []*detector{retentionDetector}},
	{name: "lookup-returns-pending", promise: 3},
	{name: "coordinator-accepts-expired-id", promise: 4, detectors: []*detector{retentionDetector}},
	{name: "participant-accepts-expired-id", promise: 4, detectors: []*detector{retentionDetector}},
	{name: "expired-id-is-not-found", promise: 3, detectors: []*detector{retentionDetector}},
	{name: "checkpoint-omits-minimum-id-time", promise: 4, detectors: []*detector{retentionDetector}},
	{name: "sweep-deletes-permanent-outcome", promise: 4, detectors: []*detector{retentionDetector}},
	{name: "sweep-deletes-outcome-of-active-hold", promise: 3, detectors: []*detector{retentionDetector}},
	{name: "retention-follows-the-highest-clock", promise: 7, detectors: []*detector{retentionDetector}},
	{name: "cutoff-becomes-permanent", promise: 7, detectors: []*detector{retentionDetector}},
	{name: "request-follows-a-clock-jump", promise: 7, detectors: []*detector{retentionDetector}},
	{name: "expiry-is-not-logged", promise: 4, detectors: []*detector{simulatorDetector}},
	{name: "expiry-vote-precedes-its-batch", promise: 4, detectors: []*detector{retentionDetector}},
	{name: "clock-jump-expires-recent-ids", promise: 3, detectors: []*detector{retentionDetector}},
}
