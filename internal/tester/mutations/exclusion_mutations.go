package main

// exclusionMutations remove the rules for a silent replica, and for a disk rolled back with its marker.
var exclusionMutations = []definition{
	{
		name: "accept-excluded-replica", promise: 1, path: "internal/core/replica/replica.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if r.exclusion.isFenced(from) {",
		replacement: "if false {",
	},
	{
		name: "drop-fence-before-sync", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " || e.writer.syncedExclusion.excludesReplica(peer)",
		replacement: "",
	},
	{
		name: "confirm-with-short-log", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " && !e.log.getLastPosition().isBefore(report.last)",
		replacement: "",
	},
	{
		name: "confirm-with-lower-term", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "e.state.term >= report.term",
		replacement: "true",
	},
	{
		name: "confirm-before-fence-sync", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " && e.writer.syncedExclusion == e.state.exclusion",
		replacement: "",
	},
	{
		name: "older-store-stays-confirmed", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if hasOlderStore && ",
		replacement: "if false && ",
	},
	{
		name: "report-omits-floor", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "report.last.isBefore(minLogPosition) {",
		replacement: "false {",
	},
	{
		name: "report-before-sync", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if !e.writer.deferUntilSynced(deferred) {",
		replacement: "if true {",
	},
	{
		name: "readmit-without-partner", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "e.setState(revoked)",
		replacement: "e.setState(own.getNextEpoch())",
	},
	{
		name: "unconfirmed-exclusion-suffices", promise: 1, path: "internal/core/replica/exclusion_state.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "highest.getPhase() == phaseConfirmed &&",
		replacement: "highest.getPhase() != phaseRevoked &&",
	},
	{
		name: "outdated-exclusion-suffices", promise: 1, path: "internal/core/replica/exclusion_state.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "highest := max(own, other)",
		replacement: "highest := own",
	},
	{
		name: "current-disk-counts-as-old", promise: 1, path: "internal/core/replica/exclusion_state.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "diskIncarnationNumber < partnerIncarnationNumber",
		replacement: "diskIncarnationNumber <= partnerIncarnationNumber",
	},
	{
		name: "handshake-drops-fence", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if fenced.isActive() {",
		replacement: "if false {",
	},
	{
		name: "handshake-keeps-old-epoch", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "highest = max(highest, reply.exclusion)",
		replacement: "",
	},
	{
		name: "handshake-keeps-exclusion", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.revokeInsufficientExclusion(from, message.exclusion)",
		replacement: "",
	},
	{
		name: "accept-binding-reply", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "(!reply.exclusion.bindsReplica(r.self) || r.hasSufficientReply(peer))",
		replacement: "true",
	},
	{
		name: "confirm-after-revocation", promise: 1, path: "internal/core/replica/exclusion.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " && e.state.exclusion.getPhase() == phaseFenced",
		replacement: "",
	},
	{
		name: "handshake-keeps-marker", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.writer.storeMarker(restartMarker{startCount: r.writer.marker.startCount})",
		replacement: "",
	},
	{
		name: "trust-older-store", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " && !hasOlderStore",
		replacement: "",
	},
	{
		name: "ignore-gap-before-log", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "hasOlderStore := r.log.hasGap ||",
		replacement: "hasOlderStore :=",
	},
	{
		name: "discard-log-before-handshake", promise: 1, path: "internal/core/replica/entry_log.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if !empty.hasGap {",
		replacement: "if true {",
	},
	{
		name: "trust-abandoned-store", promise: 1, path: "internal/core/replica/entry_log.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "|| format.GetRecoveryEpoch(checkpoint.term)",
		replacement: "|| false && format.GetRecoveryEpoch(checkpoint.term)",
	},
	{
		name: "trust-log-after-abandoned-store", promise: 1, path: "internal/core/replica/entry_log.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "return first.Size > 0 &&",
		replacement: "return false &&",
	},
	{
		name: "trust-earlier-history-after-abandoned-store", promise: 1, path: "internal/core/replica/entry_log.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " || firstRecoveryEpoch < checkpointRecoveryEpoch",
		replacement: "",
	},
	{
		name: "save-abandoned-commit-index", promise: 1, path: "internal/core/replica/log_writer.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if w.log.hasGap {",
		replacement: "if false {",
	},
	{
		name: "discard-log-without-evidence", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.state.hasLostWrites, r.writer.isDirty = true, true",
		replacement: "r.writer.isDirty = true",
	},
	{
		name: "marker-overrides-evidence", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if r.rejoin.isRolledBack(header) {",
		replacement: "if false {",
	},
	{
		name: "ignore-relayed-progress", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.rejoin.mergeProgress(header)",
		replacement: "r.state.progress[from] = header.progress[from]",
	},
	{
		name: "accept-outdated-progress", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if header.progress[from].isBefore(r.state.progress[from]) ||",
		replacement: "if",
	},
	{
		name: "ignore-commit-beyond-log", promise: 1, path: "internal/core/replica/raft.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "return index > r.log.getLastIndex()",
		replacement: "return false",
	},
}
