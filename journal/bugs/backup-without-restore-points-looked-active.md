# A backup without restore points looked active

**Found by** the independent test of monitoring.

**Symptom.** While a slow shard prevented every restore point, `cluster status` called the backup `active`. A backup that was killed during the creation of its feed silenced both backup alerts.

**Cause.** The status reads the age of the last acknowledgement, and the writer also acknowledged changes without a point. Any feed of a backup suppressed `PuckettNoBackup`, and an incomplete one has no age.

**Fix.** Without a point, the writer acknowledges only after an eighth of the feed's limit on one shard, which prevents an expiry. `PuckettNoBackup` ignores a feed without an age.

**Cost.** The shards retain that eighth meanwhile. Each such acknowledgement resets the age, and so do those of a writer that catches up with points that it has already taken. Only `puckett_backup_lag_seconds` is exact.

**Test.** `TestCommitWithoutAPointAcknowledgesNothing` and `TestChangesWithoutAPointAreAcknowledgedOnlyAgainstAnExpiry` in `internal/ops/backup`, and `deploy/alerts_test.yml`.
