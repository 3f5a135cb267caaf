# A leader with a stalled disk never completed its transfer

**Found by** the simulator's check of progress with a failed minority.

**Cause.** The leader had evicted an entry that it had synced but not applied. Its applier then waited for a read, and a transfer is signalled only once all entries are applied.
The same followed if a commit needed a follower whose missing entries were only on that disk.

**Fix.** A serving leader keeps its unapplied entries in memory. If its transfer times out while a sync has stalled for a second, it steps down.

**Tests.** `TestStalledDiskKeepsNoLeaderFromApplyingItsSyncedEntry` and `TestStalledDiskEndsTheTermOfALeaderThatCannotTransfer`.
