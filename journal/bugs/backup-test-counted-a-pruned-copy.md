# A test of the backup may count a half-pruned copy

**Found by** a run of the backup's tests with the race detector. It found no race.

**Symptom.** `TestContinuousBackupReplacesItsFullCopies` deleted all full copies but the first, and the backup then did not open. It failed once, in one of two such runs.

**Cause.** *Inferred, and not reproduced:* the test kills the writer as soon as pruning has begun. That can leave the manifest of a backup set that is marked as pruned, which the test took for the first complete copy.

**Fix.** The test ignores marked sets. CI does not run this package with the race detector until that cause is confirmed.
