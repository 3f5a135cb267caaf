# A backup without an old restore point grew without limit

**Found by** the independent test of backups.

**Symptom.** Nothing was pruned while the feed expired during each full copy, or while all copies older than `--keep` were unreadable.

**Cause.** The pruning needed an intact restore point of that age.

**Fix.** A full copy that can be restored alone counts as well, if its closed log is empty.

**Reverted.** If no state of that age was intact but a newer one was, the first fix deleted the backup sets before a copy of twice that age.
The independent test of backups showed that a 403 of 3 s then deleted the only intact copy for the recent restore points of a damaged successor.
No margin on the age of a copy says how long a read has failed, so a failed read now deletes nothing.

**What remains.** While all old copies are unreadable, nothing is pruned.

**Test.** `TestCopiesWithoutARestorePointArePruned` and `TestOnlyAnIntactOldBackupSetMakesItsPredecessorsObsolete` in `internal/ops/backup`.
