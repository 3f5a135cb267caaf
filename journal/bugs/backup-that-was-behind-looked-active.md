# A backup that was behind looked active

**Found by** the independent test of monitoring.

**Symptom.** The status was `active`, and no alert fired, while the writer caught up or obtained no restore points.

**Cause.** Both used the age of the last acknowledgement. The writer acknowledges old changes while it catches up, and without points once for each eighth of its feed's limit.

**Fix.** For a backup the age is at least that of the oldest unacknowledged transaction, which no restore point has. Without points, the writer's acknowledgements stay one eighth behind. Neither needs a new message.

**Cost.** Without points the shards retain up to a quarter of the limit. The nodes' age is a lower bound: it shrinks while the writer reads through a gap, and a restarted replica dates its entries to its start.
It stays below 10 s without points only if an eighth of the limit fills in that time. `puckett_backup_lag_seconds` is exact.

**Test.** `TestBackupThatAcknowledgesOldChangesIsStalled` in `internal/node/monitor`, and `TestChangesWithoutAPointAreAcknowledgedOnlyAgainstAnExpiry` in `internal/ops/backup`.
