# A changed `backup_location` left the old feed

**Found by** the independent test of backups.

**Symptom.** The old feed kept recording until it expired, counted as one of the 16, and raised `PuckettBackupStalled`.

**Cause.** The agent only stopped following it.

**Fix.** The last writer retires the old location once the new one has a restore point, so a wrong location costs no gap. It clears the head's cursor first, with which a return takes a new full copy, also in the previous release.
It leaves a feed that the new location shares as a copy, or that another writer has locked or advanced.

**What remains.** The agent remembers this in memory. After its restart, or while the old location is unreachable, the feed stays and the alert names it. A deletion without the head's change would make that location unusable.

**Test.** `TestRetirementDeletesOnlyAnUnusedFeed` in `internal/ops/backup`, and `TestChangedBackupLocationLeavesOneFeed` in `internal/ops/agent`.
