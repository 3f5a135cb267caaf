package main

var feedExpiryDetector = newTestDetector("feed expiry scenarios", scenarioPackage, "-test.run", "ExpiredFeed|DelayedExpiry")

var feedMutations = []definition{
	{name: "feed-resolves-past-intent", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-resolves-past-recovery", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-omits-recovered-commit", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-starts-below-earlier-intent", promise: 1, detectors: []*detector{oneRoundDetector, simulatorDetector}},
	{name: "feed-present-ignores-recovery", promise: 1, detectors: []*detector{oneRoundDetector, simulatorDetector}},
	{name: "feed-trims-to-fastest-consumer", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "running-backup-loses-its-feed", promise: 6, test: "FeedOfASingleBackup"},
	{name: "expired-feed-has-gap", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "expired-feed-forgets-its-start", promise: 1, detectors: []*detector{feedExpiryDetector}},
	{name: "unstarted-feed-expires-alone", promise: 1, detectors: []*detector{feedExpiryDetector}},
	{name: "deposed-leader-expires-feed", promise: 1, detectors: []*detector{feedExpiryDetector}},
	{name: "feed-expiry-ignores-identity", promise: 1, detectors: []*detector{feedExpiryDetector}},
	{name: "feed-expiry-reaches-other-partitions", promise: 1, detectors: []*detector{feedExpiryDetector}},
	{name: "removal-completes-feed", promise: 1, test: "RemovalOfAShardWithoutAFeedExpiresItsPartition"},
	{name: "feed-page-resolves-later-pages", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-deletion-ignores-identity", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-deletion-keeps-clocks", promise: 1, test: "RuleFeedHasAnotherIDThanAnIncompleteOne"},
	{name: "feed-start-ignores-identity", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-creation-ignores-deletion", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-cursor-omits-transaction-id", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-erasure-ignores-other-feeds", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "checkpoint-omits-feed-segments", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-page-of-rows-ends-the-feed", promise: 1, detectors: []*detector{simulatorDetector}},
	{name: "feed-checkpoint-divides-timestamp", promise: 1, detectors: []*detector{simulatorDetector}},
}
