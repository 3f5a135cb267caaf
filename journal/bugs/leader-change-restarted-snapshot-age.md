# Each new leader restarted a snapshot's hour

**Found by:** review of the snapshot code.

**Symptom.** A snapshot that was read regularly outlived `kv.MaxSnapshotAge` after a leader change. Its rows stayed correct. This was shown in the simulated cluster only.

**Cause.** The open record has no time, and a new leader counted from the start of its term.

**Fix.** Each replica records the monotonic time at which it opens its view. A new leader counts from that time. A leader without a view does not know the age, so every replica also refuses a view that is an hour old, and the client then closes the snapshot. No format changes.

**Still open.** A replica that applies the open record late counts from then: after a crash before its next checkpoint, or after an absence. A fix needs the age in the log, which is a format change and was not attempted.

**Tests.** `TestSnapshotAgeLimitSurvivesALeaderChange`, `TestSnapshotAgeLimitHoldsUnderALeaderWithoutAView`, and the expected failure `TestKnownIssueReplayedOpeningRestartsTheSnapshotAge`.
