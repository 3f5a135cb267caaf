# A killed single backup left its feed

**Found by** the independent test of backups.

**Symptom.** The feed `single-backup-*` kept recording, and counted as one of the 16, until an operator deleted it.

**Cause.** Only the command deleted it.

**Fix.** The feed only spares an interrupted backup its stored parts, so a leader deletes it when another feed needs the slot, or after a total of an hour without the cut of any backup.
A short timeout would have ended the continuation after a crash. The total is not reset by a cut, because hourly backups would otherwise keep it forever.

**Cost.** A backup that is repeated more than an hour after a crash starts again. Each leader counts its own hour, so the feed can be `incomplete` for a while. Both rules need format 7, because a leader of the previous release would keep the feed.

**Test.** `TestKilledSingleBackupLeavesAllFeedsToUsers` in `internal/ops/backup`, and the scenario `TestFeedOfASingleBackupEndsAfterAnHourWithoutACut` with the mutation `running-backup-loses-its-feed`.
