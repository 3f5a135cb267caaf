# Pruning deleted the files of a running restore

**Found by:** independent test from bug reports of other backup tools.

**Symptom.** The restore failed, and called an intact backup damaged.

**Cause.** A reader opened its files by name, and held no lock.

**Fix.** A reader has a shared lock on the oldest log. The follower deletes oldest first under exclusive locks, and tries again each second, without delaying its copies. Cost: a paused restore postpones the deletion of old generations.

**Test.** `TestPruningWaitsForReaders`.
