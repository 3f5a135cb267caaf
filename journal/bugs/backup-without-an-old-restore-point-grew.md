# A backup without an old restore point grew without limit

**Found by** the independent test of backups.

**Symptom.** Nothing was pruned while the feed expired during each full copy, or while all copies older than `--keep` were unreadable.

**Cause.** The pruning needed an intact restore point of that age.

**Fix.** A full copy that can be restored alone counts as well, if its closed log is empty. If no state of that age is intact but a newer one is, the backup sets before a copy of twice that age are deleted.
The margin lets an operator repair a permission or recall an archived copy.

**What remains.** Without a readable manifest the age of a backup set is unknown, and it stays.

**Test.** `TestCopiesWithoutARestorePointArePruned` and `TestDamagedOldBackupSetsArePrunedOnlyBesideANewerIntactOne` in `internal/ops/backup`.
