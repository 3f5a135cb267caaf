# A changed `backup_location` leaves the old feed (open)

**Found by** the independent test of backups.

**Symptom.** The old feed keeps recording until it expires, counts as one of the 16, and raises `PuckettBackupStalled`.

**Cause.** The agent only stops following it.

**Tried.** In 86a3dec7 the last writer cleared the cursor in the old location's head and deleted the feed, once the new location had a restore point. The independent test of that fix found three defects:
- A copy of the location shares the feed and keeps its cursor. Its writer took the absent feed for an operator's deletion, so the cluster had no backup there, and no command made it writable.
- A repeated attempt found the cursor cleared, and omitted its check for another writer.
- A change of the key before that of the location left the feed anyway.

The first is worse than an unused feed that an alert names, so the fix was reverted. An agent cannot list the copies of a location. A complete fix needs a record in the cluster that tells a retired feed from one that an operator has deleted.

**Test.** `TestChangedBackupLocationLeavesOneFeed` in `internal/ops/agent` is expected to fail.
