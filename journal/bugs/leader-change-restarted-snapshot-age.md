# Each new leader restarted a snapshot's hour

**Found by:** review of the snapshot code.

**Symptom.** A snapshot that was read regularly outlived `kv.MaxSnapshotAge` after a leader change. Its rows stayed correct. This was shown in the simulated cluster only.

**Cause.** The open record has no time, and a new leader counted from the start of its term.

**Fix.** Each replica records the monotonic time at which it opens its view. A new leader counts from that time. A leader without a view does not know the age, so every replica also refuses a view that is an hour old, and the client then closes the snapshot. No format changes.

A leader that applied the open record late, after a crash or an absence, still counted from then. So a follower whose view is an hour old now answers the leader's ping, which comes each second, with a close request too. No replica overestimates the age, unless its monotonic clock jumps. On real processes, built with a limit of 20 s and with the leader killed at 8 s, a read at 23 s succeeded without that request and failed with it.

**Still open.** The leader applied the record late or has no view, and reaches no replica that applied it on time and has run since. An isolated late replica also keeps serving. Once all three processes have restarted, no monotonic clock spans the age, so only a wall-clock time in the log could fix it. That needs a new format, and two wrong clocks would then end a running export early, as they [expire holds](../../README.md#known-issues). It was not built, because this bug only leaves correct rows readable.

**Tests.** `TestSnapshotAgeLimitSurvivesALeaderChange`, `TestSnapshotAgeLimitHoldsUnderALeaderWithoutAView`, `TestSnapshotAgeLimitHoldsUnderALeaderThatReplayedTheOpening`, the mutation `follower-reports-no-expired-snapshot`, and the expected failure `TestKnownIssueReplayOnAllReplicasRestartsTheSnapshotAge`.
