# A backup's writer deleted the feed of another

**Found by** the independent tests of backups and of the operator's tools.

**Symptom.** A continuous backup ended permanently with "the backup cannot continue", after a paused predecessor had resumed, or after `--follow` had started on a copy of its location.

**Cause.** A writer confirmed its lock once, and then deleted whichever feed had the name. It took a later acknowledged cursor for an expiry, and a replaced feed for an operator's deletion.

**Fix.** Each attempt reads the feed's ID, then confirms the lock, and deletes only that ID. A single backup uses the same function. A writer whose feed another backup has advanced or replaced leaves it, and continues with a new name and a new full copy.

**Cost.** If the other backup has stopped for good, as after a move or a rollback of the location, its feed remains. The writer names it, and `PuckettBackupStalled` fires until it is deleted.

**Test.** `TestPausedWriterKeepsTheFeedOfItsSuccessor` and `TestBackupsInALocationAndItsCopyBothContinue` in `internal/ops/backup`.
