package main

const intentPath, recoveryPath = "internal/core/txn/intent.go", "internal/core/txn/intent_recovery.go"

const commitRecordPath = "internal/core/txn/commit_record.go"

var oneRoundMutations = []mutation{
	{
		name: "answer-before-intent-is-durable", promise: 1, path: intentPath, needsOneRoundTests: true,
		original:    "if !c.log.isApplied(t.intent.batch) {\n\t\tc.suspendAttempt",
		replacement: "if false {\n\t\tc.suspendAttempt",
	},
	{
		name: "abort-before-withdrawal-is-durable", promise: 2, path: intentPath, needsOneRoundTests: true,
		original:    "batch: c.log.open.sequence, resume: resume",
		replacement: "batch: t.intent.batch, resume: resume",
	},
	{
		name: "intent-rejection-is-not-recorded", promise: 4, path: intentPath, needsOnlySimulator: true,
		original:    "c.writer.writeOutcome(&t.locks, &result)",
		replacement: "_ = result",
	},
	{
		name: "commit-record-keeps-vote-timestamp", promise: 1, path: commitRecordPath, needsOnlySimulator: true,
		original:    "\t\tintent.outcome.Timestamp = timestamp\n",
		replacement: "",
	},
	{
		name: "commit-record-leaves-no-decision", promise: 2, path: commitRecordPath, needsOnlySimulator: true,
		original:    "= recordDecision, timestamp",
		replacement: "= recordForget, 0",
	},
	{
		name: "commit-record-replaces-every-row", promise: 1, path: "internal/core/txn/write.go", needsOnlySimulator: true,
		original:    " && isValueStep(write.GetLastOperation())",
		replacement: "",
	},
	{
		name: "step-down-denies-intent", promise: 3, path: "internal/core/txn/coordinator.go", needsOneRoundTests: true,
		original:    "c.sendUnknown(t.replyTo)",
		replacement: "c.sendNotLeader(t.replyTo)",
	},
	{
		name: "one-round-timestamp-from-clock", promise: 1, path: intentPath, needsOneRoundTests: true,
		original:    "\tc.counters.OneRoundCommits++\n",
		replacement: "\ttimestamp = c.log.takeTimestamp()\n",
	},
	{
		name: "one-round-decision-is-not-deferred", promise: 1, path: intentPath, needsOneRoundTests: true,
		original:    "c.barriers.deferDecision(t, timestamp)",
		replacement: "false",
	},
	{
		name: "cut-ignores-intent", promise: 2, path: intentPath, needsOneRoundTests: true,
		original:    "writers = append(writers, t.id)",
		replacement: "_ = t",
	},
	{
		name: "barrier-read-ignores-intent", promise: 1, path: barrierReadPath, needsOneRoundTests: true,
		original:    "isOwn && own.mayCommitBy(read.barrier.timestamp)",
		replacement: "isOwn && false",
	},
	{
		name: "barrier-is-armed-during-recovery", promise: 1, path: barrierPath, needsOneRoundTests: true,
		original:    "table.coordinator.recoveries.isRecovering()",
		replacement: "false",
	},
	{
		name: "inquiry-sets-no-fence", promise: 2, path: recoveryPath, needsOneRoundTests: true,
		original:    "p.log.advanceClock(fence)",
		replacement: "_ = fence",
	},
	{
		name: "inquiry-is-answered-at-once", promise: 2, path: recoveryPath, needsOneRoundTests: true,
		original:    "p.log.sendVoteAfterBatch(from, id, p.scratch)",
		replacement: "p.sender.Send(from, appendListElement([]byte{byte(kindVote)}, id, p.scratch))",
	},
	{
		name: "recovery-presumes-abort", promise: 1, path: recoveryPath, needsOneRoundTests: true,
		original:    "case v.kind == voteAbsent || !mayCommit:",
		replacement: "case true || !mayCommit:",
	},
	{
		name: "recovery-commits-absent-participant", promise: 2, path: recoveryPath, needsOneRoundTests: true,
		original:    "case v.kind == voteAbsent || !mayCommit:",
		replacement: "case !mayCommit:",
	},
	{
		name: "recovery-reveals-abort-at-once", promise: 2, path: recoveryPath, needsOneRoundTests: true,
		original:    "table.log.sendAfterBatch(table.peers.getPeer(p.shard).leader, table.scratch, 0)",
		replacement: "table.sender.Send(table.peers.getPeer(p.shard).leader, table.scratch)",
	},
	{
		name: "query-aborts-attempt-in-recovery", promise: 2, path: "internal/core/txn/coordinator.go", needsOneRoundTests: true,
		original:    "case attempt != nil:",
		replacement: "case false:",
	},
}
