# A target never caught up with a source of the previous release

**Found by** the independent test of starts and migrations, before the change was released.

**Symptom.** During a rolling upgrade, a migration from an old leader to a new one did not end beside writes of 2.5 MB/s.

**Cause.** The target asked for 128 KiB in each log round, and relied on the source to enlarge its answers. The previous release does not.

**Fix.** Until format 7 is finalized, the target sizes its pulls of the outbox for 6 MiB/s, as that release does. A pull that overlaps a log round keeps the size of the one before.

**Cost.** Until then, the slack of a source's throttle, which counts pulls, can be 256 MiB instead of 32 MiB.

**Test.** `TestHandoverCatchesUpWithAnOldSource`, with a mutation.
