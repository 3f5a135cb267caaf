# A test of the backup counted a half-pruned copy

**Found by** a run of the backup's tests with the race detector. It found no race.

**Symptom.** `TestContinuousBackupReplacesItsFullCopies` deleted all full copies but the first, and the backup then did not open. It failed once, in one of two such runs.

**Cause.** The test kills the writer as soon as pruning has begun. That can leave the manifest of a backup set that is marked as pruned, which the test took for the first complete copy.
A kill just after the mark left that state in two of three runs, and the same deletions then gave the same error. The third had lost its manifest, and opened. So did three backups whose writer was killed at the start of a copy.

**Fix.** The test ignores marked sets.

**A second cause** failed one of 20 later runs. A kill between two generations made the next writer begin one, after the test had already found the last generation complete.
The last restore point then preceded the new copy, whose deletion `Open` rightly reported. The test now waits for a restore point of that writer before it looks.
