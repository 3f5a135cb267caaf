package main

const (
	feedLogPath, feedStorePath      = "internal/core/txn/feed/log.go", "internal/core/txn/feed/store.go"
	feedRequestPath, feedReaderPath = "internal/core/txn/feed/request.go", "internal/core/session/feed/reader.go"
	feedSessionPath                 = "internal/core/session/feed/feed.go"
)

var feedMutations = []definition{
	{
		name: "feed-resolves-past-intent", promise: 1, path: feedLogPath, detectors: []*detector{simulatorDetector},
		original:    "return min(resolved, ownVote)",
		replacement: "_ = ownVote\nreturn resolved",
	},
	{
		name: "feed-resolves-past-recovery", promise: 1, path: feedLogPath, detectors: []*detector{simulatorDetector},
		original:    "min(f.barriers.GetResolvedTimestamp(), f.manager.GetLowestRecoveryVote())",
		replacement: "f.barriers.GetResolvedTimestamp()",
	},
	{
		name: "feed-omits-recovered-commit", promise: 1, path: recoveryPath, detectors: []*detector{simulatorDetector},
		original:    "if attempt.operations != nil {",
		replacement: "if false {",
	},
	{
		name: "feed-starts-below-earlier-intent", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "start := f.getIntentLimit()",
		replacement: "start := f.log.GetClock() + 1",
	},
	{
		name: "feed-present-ignores-recovery", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "response.Timestamp = f.getIntentLimit()",
		replacement: "",
	},
	{
		name: "feed-trims-to-fastest-consumer", promise: 1, path: feedLogPath, detectors: []*detector{simulatorDetector},
		original:    "acknowledged = min(acknowledged, feed.Acknowledged.Timestamp)",
		replacement: "acknowledged = feed.Acknowledged.Timestamp",
	},
	{
		name: "expired-feed-has-gap", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector},
		original:    "case feed.IsExpired:",
		replacement: "case false:",
	},
	{
		name: "feed-page-resolves-later-pages", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector},
		original:    "; !response.HasMore {",
		replacement: "; true {",
	},
	{
		name: "feed-deletion-ignores-identity", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector},
		original:    " && feed.RecordingStart <= request.Feed.Start",
		replacement: "",
	},
	{
		name: "feed-deletion-keeps-clocks", promise: 1, path: feedSessionPath,
		original:    "round.minTimestamp = max(request.Start, catalog.present)",
		replacement: "",
	},
	{
		name: "feed-start-ignores-identity", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector},
		original:    " || feed.RecordingStart != request.Feed.RecordingStart",
		replacement: "",
	},
	{
		name: "feed-creation-ignores-deletion", promise: 1, path: feedRequestPath, detectors: []*detector{simulatorDetector},
		original:    "f.deletionCount++",
		replacement: "",
	},
	{
		name: "feed-cursor-omits-transaction-id", promise: 1, path: "internal/core/session/feed/cursor.go", detectors: []*detector{simulatorDetector},
		original:    `if c.checkpoint.TransactionID != "" {`,
		replacement: "if false {",
	},
	{
		name: "feed-erasure-ignores-other-feeds", promise: 1, path: "internal/core/txn/feed/erasure.go", detectors: []*detector{simulatorDetector},
		original:    "appendNeededEntries(nil, chunk, f.feeds)",
		replacement: "appendNeededEntries(nil, chunk, f.feeds[:min(len(f.feeds), 1)])",
	},
	{
		name: "checkpoint-omits-feed-segments", promise: 1, path: feedStorePath, detectors: []*detector{simulatorDetector},
		original:    "codec.AppendList(buffer, s.segments,",
		replacement: "codec.AppendList(buffer, s.segments[:0],",
	},
	{
		name: "feed-page-of-rows-ends-the-feed", promise: 1, path: feedStorePath, detectors: []*detector{simulatorDetector},
		original:    `page.NextKey != "" || hasRecent`,
		replacement: `page.NextKey != "" || hasRecent && false`,
	},
	{
		name: "feed-checkpoint-divides-timestamp", promise: 1, path: feedReaderPath, detectors: []*detector{simulatorDetector},
		original:    " && f.ready[count].Timestamp > f.ready[count-1].Timestamp",
		replacement: "",
	},
}
