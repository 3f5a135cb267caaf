# An unreadable block ended the node at each start

**Found by** the independent test of storage and upgrades.

**Symptom.** A table block whose read failed with `EIO` made the process exit in each warm-up, before the scrub could repair it.

**Cause.** Only the file scrub counted `EIO` as damage.

**Fix.** Package `readretry` repeats such a read, and reports the third failure as corruption, for tables, the manifest, segments and the header of the log. Errors of writes and syncs are unchanged, and discard nothing.
An outage of all disks discards nothing either, because a [repair](../repair.md) needs an intact peer.

**Tests.** `TestOnlyAPersistentReadErrorIsCorruption` in `internal/disk/storage` and `internal/disk/wal`.
