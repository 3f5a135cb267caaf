# The copy of a destination that missed `cancel-moves` was never erased

**Found by:** independent test of the operator's tools.

**Symptom.** Deleted values were still there after 40 s with `erasure_time=12s`, if the destination restarted with its outdated cluster file, or had a `data_directory`.

**Cause.** The restarted node waited with its files and their lock. And the cancellation removed the only record of a `data_directory`, so [the other nodes](crashed-move-was-never-erased.md) did not find it.

**Fix.** A destination deletes its copy when its source has rejoined and is not reserved for it. It records a `data_directory` in `directories/` before it copies, or logs a warning if it cannot.

**Test.** `TestCopyOfADestinationThatMissedTheCancellationIsErased`.
