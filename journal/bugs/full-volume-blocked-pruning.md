# A continuous backup could not prune on a full volume

**Found by:** independent test from bug reports of other backup tools.

**Symptom.** A restart with a shorter `--keep` exited with ENOSPC.

**Cause.** The mark of a pruned generation was a new file, a failed copy left its files, and a restart wrote before it pruned.

**Fix.** The mark overwrites the head in place, a failed copy is removed, and the follower prunes before its first write. An empty marker file would have been a new encoding. A torn mark only damages a generation that the next start deletes. A copy-on-write file system can still refuse the overwrite. Cost: a start verifies the oldest kept copy.

**Test.** `TestPrunedMarkNeedsNoFreeSpace`, `TestFollowerPrunesWithoutAPeriodicCopy`.
