package main

const (
	holdPath       = "internal/core/txn/hold/expansion.go"
	holdExpiryPath = "internal/core/txn/hold/expiry.go"
)

var holdClockDetector = newTestDetector("hold clock scenarios", scenarioPackage, "-test.run", "TestHoldClock")

var holdMutations = []definition{
	{name: "new-leader-trusts-the-wall-clocks", promise: 7, detectors: []*detector{holdClockDetector}},
	{name: "hold-clock-follows-wall-clock", promise: 7, detectors: []*detector{holdClockDetector}},
	{name: "hold-clock-stops-on-followers", promise: 7, detectors: []*detector{holdClockDetector}},
	{name: "idle-leader-logs-no-hold-clock", promise: 7, detectors: []*detector{holdClockDetector}},
	{name: "checkpoint-omits-hold-clock", promise: 7, detectors: []*detector{holdClockDetector}},
	{
		name: "ended-hold-ends-again", promise: 2, path: holdPath, detectors: []*detector{simulatorDetector},
		original:    "h.appendExpansion(index, operation, kv.CheckExists(activeKey), newLastOperation(activeKey))",
		replacement: "if operation.Kind == kv.OperationConfirmHold {\nh.appendExpansion(index, kv.Put(operation.Key, operation.Value), kv.Delete(activeKey))\nreturn\n}\nh.appendExpansion(index, operation, kv.CheckExists(activeKey), newLastOperation(activeKey))",
	},
	{
		name: "absent-hold-is-confirmed", promise: 2, path: holdPath, detectors: []*detector{simulatorDetector},
		original:    "kv.CheckExists(activeKey), newLastOperation(activeKey))",
		replacement: "map[bool]kv.Operation{true: kv.Delete(activeKey), false: kv.CheckExists(activeKey)}[operation.Kind == kv.OperationConfirmHold], newLastOperation(activeKey))",
	},
	{
		name: "probe-keeps-the-other-operations", promise: 5, path: holdPath, detectors: []*detector{simulatorDetector},
		original:    "h.operations, h.requestedIndexes, h.isProbing = h.operations[:0], h.requestedIndexes[:0], true",
		replacement: "",
	},
	{
		name: "failed-reversal-skips-all-others", promise: 2, path: holdPath, detectors: []*detector{simulatorDetector},
		original:    "return addition.Number == 0 })",
		replacement: "return len(h.failedReversals) > 0 })",
	},
	{
		name: "reversal-ignores-repeated-keys", promise: 2, path: "internal/core/format/hold.go", detectors: []*detector{simulatorDetector},
		original:    "reversal[index].Number = -sum",
		replacement: "_, reversal[index].Number = sum, -addition.Number",
	},
	{
		name: "failed-reversal-is-silent", promise: 2, path: holdPath, detectors: []*detector{simulatorDetector},
		original:    "h.appendHoldEnd(index, &status, kv.Delete)",
		replacement: "h.appendHoldEnd(index, &kv.HoldStatus{State: status.State}, kv.Delete)",
	},
	{
		name: "new-leader-forgets-holds", promise: 2, path: holdExpiryPath, detectors: []*detector{simulatorDetector},
		original:    ", scanKey: keyspace.ActiveHoldPrefix",
		replacement: ", scanKey: keyspace.EndedHoldPrefix[:0]",
	},
	{
		name: "new-leader-expires-holds-at-once", promise: 1, path: holdExpiryPath, detectors: []*detector{simulatorDetector},
		original:    "0), hold.Timeout))",
		replacement: "0), 0))",
	},
	{
		name: "late-clock-keeps-holds", promise: 2, path: holdExpiryPath, detectors: []*detector{simulatorDetector},
		original:    "0), hold.Timeout))",
		replacement: "0), kv.MaxHoldTimeout))",
	},
	{
		name: "refused-expiry-is-not-repeated", promise: 2, path: holdExpiryPath, detectors: []*detector{simulatorDetector},
		original:    "e.scheduleTimer(timer, e.Now+expiryRetryDelay)",
		replacement: "",
	},
	{
		name: "shard-time-trusts-any-pong", promise: 2, path: "internal/core/txn/peer/shard_clock.go",
		original:    "&& isOwnPing {",
		replacement: "&& (isOwnPing || pingTime <= t.Now) {",
	},
	{
		name: "hold-lookup-ignores-prepared-end", promise: 1, path: "internal/core/txn/hold/lookup.go", detectors: []*detector{simulatorDetector},
		original:    "row, hasWriter := t.locks.PeekRow(key)",
		replacement: "row, hasWriter := *t.locks.GetRow(query.active), false",
	},
	{
		name: "reversal-credits-replaced-counter", promise: 2, path: "internal/core/format/hold.go", detectors: []*detector{simulatorDetector},
		original:    "index < len(h.Reversal) && !h.IsUnguarded",
		replacement: "index < len(h.Reversal) && h.IsUnguarded",
	},
	{
		name: "update-replaces-counter", promise: 2, path: "internal/core/txn/commit/counter_update.go",
		original:    "operation.IsUpdate = isObserved[operation.Key]",
		replacement: "operation.IsUpdate = false",
	},
	{
		name: "release-reports-second-reversal", promise: 1, path: holdPath,
		original:    "case !h.hasReads && h.reversesKey(failure.Key):",
		replacement: "case false:",
	},
	{
		name: "pause-shortens-hold", promise: 1, path: holdExpiryPath,
		original:    "e.newHoldCount++\n\t\te.addTimer(holdID, timeout, e.GetTime()+timeout",
		replacement: "e.newHoldCount++\n\t\te.addTimer(holdID, timeout, e.Now+timeout",
	},
	{
		name: "late-decision-restarts-timeout", promise: 3, path: "internal/core/txn/commit/write.go",
		original:    "ObserveStep(step, result.MinAge)",
		replacement: "ObserveStep(step, 0)",
	},
	{
		name: "timeout-starts-at-prepare", promise: 1, path: "internal/core/txn/commit/participant.go",
		original:    "b.startTime-result.VotingDuration",
		replacement: "b.startTime",
	},
	{
		name: "extension-keeps-timer", promise: 1, path: holdExpiryPath, detectors: []*detector{simulatorDetector},
		original:    "if step.Kind != kv.OperationHold {",
		replacement: "if !step.Kind.HasTimeout() {",
	},
	{
		name: "started-expiry-ignores-extension", promise: 1, path: holdPath,
		original:    "h.isExpiry() && h.expiry.isCanceled",
		replacement: "false",
	},
	{
		name: "participant-keeps-prepared-deadline", promise: 1, path: "internal/core/txn/commit/participant.go",
		original:    "setStepDeadlines(b.locks.Steps, result.TimeoutStart)",
		replacement: "",
	},
	{
		name: "new-leader-trusts-the-faster-clock", promise: 1, path: holdExpiryPath,
		original:    "shardTime, _, _ := e.peers.GetShardTime()",
		replacement: "_, shardTime, _ := e.peers.GetShardTime()",
	},
	{
		name: "deleted-hold-is-not-found", promise: 3, path: "internal/core/txn/retention/hold_id.go",
		original:    "failure.Reason = FailureHoldIDExpired",
		replacement: "",
	},
	{
		name: "expiry-learns-one-failure-of-a-shard", promise: 2, path: "internal/core/lock/evaluate.go",
		original:    "case claimVerdict == Failed && r.ListsFailures:",
		replacement: "case false:",
	},
	{
		name: "backup-omits-holds", promise: 1, path: "internal/core/txn/cut/view.go", detectors: []*detector{simulatorDetector},
		original:    "keyspace.GetKeyClass(row.Key) != keyspace.SystemKey",
		replacement: "keyspace.GetKeyClass(row.Key) != keyspace.SystemKey && keyspace.GetKeyClass(row.Key) != keyspace.HoldKey",
	},
}
