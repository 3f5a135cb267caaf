package main

// lossMutations remove the rules that keep an accepted loss of commits from affecting later ones.
var lossMutations = []definition{
	{
		name: "override-keeps-history", promise: 1, path: "internal/core/replica/recovery_epoch.go", detectors: []*detector{lossDetector},
		original:    "\tr.rejoin.enterRecoveryEpoch(r.rejoin.getNextRecoveryEpoch())\n",
		replacement: "",
	},
	{
		name: "two-empty-disks-keep-history", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{lossDetector},
		original:    "r.completeHandshake(); hasTwoLosses {",
		replacement: "r.completeHandshake(); hasTwoLosses && false {",
	},
	{
		name: "outdated-disks-serve", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{lossDetector},
		original:    " && !r.needsCurrentDisks() {",
		replacement: " {",
	},
	{
		name: "replacement-accepts-later-loss", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{lossDetector},
		original:    "if !r.wouldRepeatAcceptance(message) {",
		replacement: "if true {",
	},
	{
		name: "lowered-floor-keeps-history", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{lossDetector},
		original:    "if r.rejoin.hasLostSource(from, &message) {",
		replacement: "if false {",
	},
	{
		name: "recorded-history-is-ignored", promise: 1, path: "internal/core/replica/replica.go", detectors: []*detector{lossDetector},
		original:    "r.followRecoveryEpoch(config.MinRecoveryEpoch)",
		replacement: "r.followRecoveryEpoch(0)",
	},
	{
		name: "history-is-not-recorded", promise: 1, path: "internal/core/replica/recovery_epoch.go", detectors: []*detector{lossDetector},
		original:    "\tr.saveRecoveryEpoch(recoveryEpoch)\n",
		replacement: "",
	},
	{
		name: "reinstalled-machine-trusts-one-peer", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{lossDetector},
		original:    "!r.isRecoveryEpochUnknown && ",
		replacement: "",
	},
	{
		name: "exclusion-survives-history", promise: 1, path: "internal/core/replica/recovery_epoch.go", detectors: []*detector{lossDetector},
		original:    "\tif r.state.exclusion.isActive() {",
		replacement: "\tif false {",
	},
	{
		name: "abandoned-entry-is-accepted", promise: 1, path: "internal/core/replica/recovery_epoch.go", detectors: []*detector{lossDetector},
		original:    "case response.GetReject() || acknowledged.term == 0 ||",
		replacement: "case acknowledged.index <= r.log.getLastIndex() ||",
	},
	{
		name: "history-keeps-clock", promise: 1, path: "internal/core/txn/recovery_epoch.go", detectors: []*detector{lossScenarioDetector},
		original:    "l.log.AdvanceClock(computeFirstTimestamp(",
		replacement: "l.log.AdvanceClock(0 * computeFirstTimestamp(",
	},
	{
		name: "history-trusts-wall-clock", promise: 1, path: "internal/core/txn/recovery_epoch.go", detectors: []*detector{lossScenarioDetector},
		original:    "recoveryEpoch.GetEndMilliseconds() <<",
		replacement: "0 * recoveryEpoch.GetEndMilliseconds() <<",
	},
	{
		name: "history-keeps-feeds", promise: 1, path: "internal/core/txn/recovery_epoch.go", detectors: []*detector{lossScenarioDetector},
		original:    "\t\tl.feeds.ExpireAllFeeds()\n",
		replacement: "",
	},
	{name: "barrier-read-keeps-the-delta-count-gap", promise: 1, detectors: []*detector{lossScenarioDetector}},
	{
		name: "history-repeats-delta-counts", promise: 1, path: "internal/core/lock/table.go", detectors: []*detector{lossScenarioDetector},
		original:    "\t\tt.gap.skipCounts(&entry.row)\n",
		replacement: "",
	},
	{
		name: "checkpoint-omits-history", promise: 1, path: "internal/core/txn/batchlog/state.go", detectors: []*detector{lossScenarioDetector},
		original:    "if s.recoveryEpochStart.RecoveryEpoch != 0 {",
		replacement: "if false {",
	},
}
