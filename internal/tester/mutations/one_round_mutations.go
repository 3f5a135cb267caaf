package main

const intentPath, recoveryPath = "internal/core/txn/commit/intent.go", "internal/core/txn/commit/intent_recovery.go"

const commitRecordPath = "internal/core/txn/batchlog/commit_record.go"

const earlyCommitPath, participantPath = "internal/core/txn/commit/early_commit.go", "internal/core/txn/commit/participant.go"

var oneRoundMutations = []definition{
	{
		name: "failed-vote-reveals-an-unlogged-decision", promise: 5, path: participantPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "b.locks.GetLastDecisionBatch()",
		replacement: "0",
	},
	{
		name: "early-commit-ends-the-branch", promise: 2, path: earlyCommitPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "p.log.ReplaceRecord(protocol.RecordPrepare, b.recordIndex, b.encodePrepareRecord())",
		replacement: "b.abortBranch()",
	},
	{
		name: "early-commit-keeps-the-logged-steps", promise: 2, path: earlyCommitPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "p.log.ReplaceRecord(protocol.RecordPrepare, b.recordIndex, b.encodePrepareRecord())",
		replacement: "",
	},
	{
		name: "early-commit-of-two-rounds", promise: 2, path: "internal/core/txn/commit/coordinator.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "result.IsImplicit",
		replacement: "result.IsCommitted",
	},
	{
		name: "answer-before-intent-is-durable", promise: 1, path: intentPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "if !c.log.IsApplied(t.intent.batch) {\n\t\tc.suspendAttempt",
		replacement: "if false {\n\t\tc.suspendAttempt",
	},
	{
		name: "abort-before-withdrawal-is-durable", promise: 2, path: intentPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "batch: c.log.GetOpenSequence(), resume: resume",
		replacement: "batch: t.intent.batch, resume: resume",
	},
	{
		name: "intent-rejection-is-not-recorded", promise: 4, path: intentPath, detectors: []*detector{simulatorDetector},
		original:    "c.writer.writeOutcome(&t.locks, &result)",
		replacement: "_ = result",
	},
	{
		name: "commit-record-keeps-vote-timestamp", promise: 1, path: commitRecordPath, detectors: []*detector{simulatorDetector},
		original:    "intent.Outcome.Timestamp = timestamp",
		replacement: "",
	},
	{
		name: "commit-record-leaves-no-decision", promise: 2, path: commitRecordPath, detectors: []*detector{simulatorDetector},
		original:    "= protocol.RecordDecision, timestamp",
		replacement: "= protocol.RecordForget, 0",
	},
	{
		name: "commit-record-replaces-every-row", promise: 1, path: "internal/core/txn/commit/write.go", detectors: []*detector{simulatorDetector},
		original:    " && protocol.IsValueStep(write.GetLastOperation())",
		replacement: "",
	},
	{
		name: "step-down-denies-intent", promise: 3, path: "internal/core/txn/commit/coordinator.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "c.SendUnknown(t.replyTo)",
		replacement: "c.SendNotLeader(t.replyTo)",
	},
	{
		name: "one-round-timestamp-from-clock", promise: 1, path: intentPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "c.Counters.OneRoundCommits++",
		replacement: "timestamp = c.log.TakeTimestamp()",
	},
	{
		name: "one-round-decision-is-not-deferred", promise: 1, path: intentPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "t.deferDecision(timestamp)",
		replacement: "false",
	},
	{
		name: "cut-ignores-intent", promise: 2, path: "internal/core/txn/commit/writers.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "writers = append(writers, t.id)",
		replacement: "_ = t",
	},
	{
		name: "barrier-read-ignores-intent", promise: 1, path: "internal/core/txn/commit/writers.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "isOwn && own.mayCommitBy(timestamp)",
		replacement: "isOwn && false",
	},
	{
		name: "barrier-is-armed-during-recovery", promise: 1, path: barrierPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "table.manager.IsRecovering()",
		replacement: "false",
	},
	{
		name: "inquiry-sets-no-fence", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "p.log.AdvanceClock(fence)",
		replacement: "_ = fence",
	},
	{
		name: "inquiry-is-answered-at-once", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "p.log.SendVoteAfterBatch(from, id, p.Scratch)",
		replacement: "p.Sender.Send(from, protocol.AppendListElement([]byte{byte(protocol.KindVote)}, id, p.Scratch))",
	},
	{
		name: "inquiry-ignores-failed-guard", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    " && !b.locks.HasFailed()",
		replacement: "",
	},
	{
		name: "recovery-counts-vote-with-failure", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    " || v.Failure.Reason != kv.FailureNone",
		replacement: "",
	},
	{
		name: "recovery-presumes-abort", promise: 1, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "case v.Kind == protocol.VoteAbsent || !mayCommit:",
		replacement: "case true || !mayCommit:",
	},
	{
		name: "recovery-commits-absent-participant", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "case v.Kind == protocol.VoteAbsent || !mayCommit:",
		replacement: "case !mayCommit:",
	},
	{
		name: "recovery-reveals-abort-at-once", promise: 2, path: recoveryPath, detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "table.log.SendAfterBatch(table.peers.GetLeader(p.shard), table.Scratch, 0)",
		replacement: "table.Sender.Send(table.peers.GetLeader(p.shard), table.Scratch)",
	},
	{
		name: "query-aborts-attempt-in-recovery", promise: 2, path: "internal/core/txn/commit/coordinator.go", detectors: []*detector{simulatorDetector, oneRoundDetector},
		original:    "case attempt != nil:",
		replacement: "case false:",
	},
}
