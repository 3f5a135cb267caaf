# An outdated copy passed the start while its original was absent

**Found by** a review of the start checks, and an independent test of the operator's tools.

**Symptom.** The data was copied, and the nodes ran on. With the original's volume unmounted, all three started on the copy, at another path or below the mount point, and returned an overwritten value. They then refused the originals as outdated.

**Cause.** A copy has the number of its original, and their logs were compared only if both were present.

**Fix.** A stopping node writes a random token to its data directory and to `directories/`, and its next join deletes both. Files at another path or on another file system need that token, or the last frame of the original. Files at the recorded location need neither, since one replica may be restored from an older copy.

**Cost.** The directory of a killed node cannot be moved, only copied, until the node has stopped cleanly or the operator deletes its record. Each start syncs one directory on the event loop.

**Test.** `TestNodeRefusesAnOutdatedCopyWhileTheOriginalIsAbsent` and `TestCopyOfAKilledNodeNeedsItsOriginalForOneStart` in `internal/ops/cluster`. Both symptoms were also rerun with real mounts.
