# Each new leader restarted a snapshot's hour

**Found by:** review of the snapshot code.

**Symptom.** A snapshot that was read regularly outlived `kv.MaxSnapshotAge` after a leader change. Its rows stayed correct. This was shown in the simulated cluster only.

**Cause.** The open record has no time, and a new leader counted from the start of its term.

**Fix.** Each replica records the monotonic time at which it opens its view. A new leader counts from that time. A leader without a view does not know the age, so every replica also refuses a view that is an hour old, and the client then closes the snapshot. No format changes.

A leader that applied the open record late, after a crash or an absence, still counted from then. So a follower whose view is an hour old now answers the leader's ping, which comes each second, with a close request too. No replica overestimates the age, unless its monotonic clock jumps. On real processes, built with a limit of 20 s and with the leader killed at 8 s, a read at 23 s succeeded without that request and failed with it.

**Still open.** The leader applied the record late or has no view, and reaches no replica that applied it on time and has run since. An isolated late replica also keeps serving.

**A failed attempt.** The leader logged the shard time of the opening as a preserved system row, which needs no new format, and any leader closed the snapshot an hour after it. That passed the expected failure below. But when two wall clocks jumped ahead by an hour, a snapshot in use expired at the age of 40 s without any restart, in six of six simulations that pass without the change. With the clocks set back by 10 s during the restarts, it still outlasted the hour. It was discarded, because it fails exports to prevent a read of correct rows.

No complete fix exists. Three restarts that take 59 minutes look like immediate ones with a jump of the clocks, and the snapshot must then end after a minute in the first case and after an hour in the second. Only ending every snapshot that a replica applies late avoids that choice, which would fail the exports that now survive.

**Tests.** `TestSnapshotAgeLimitSurvivesALeaderChange`, `TestSnapshotAgeLimitHoldsUnderALeaderWithoutAView`, `TestSnapshotAgeLimitHoldsUnderALeaderThatReplayedTheOpening`, the mutation `follower-reports-no-expired-snapshot`, and the expected failure `TestKnownIssueReplayOnAllReplicasRestartsTheSnapshotAge`.
