# A paused backup writer replaced the head of the lock's holder

**Found by** the independent test of the fixes of backups.

**Symptom.** A writer paused between its lock and its first read of the head, and another took over. The first then took the log back, and both exited. No restore point was lost.

**Cause.** A conditional write fences only if its expected version predates the loss of the lock. The takeover, the closing and linking of a head, and the descriptors all used a version that they had just read.
In an empty location, the paused writer could thus replace the backup's ID.

**Fix.** `writeObject` confirms the lock before every conditional write. Only a head that replaces the writer's own skips that.
A writer can still pause after the confirmation, or continue its own head before the holder has replaced it. So a bucket refuses every write after a rejected renewal, and the holder repeats its takeover after a conflict.

A confirmation before every write would cost two more requests a second, all serialized on the lease. One that counts for a few seconds needs a clock that runs during a pause, and serializes the writes on a slow link. Neither was built.

**Cost.** One more request at a takeover, and three at a new backup set. A writer whose lease object is deleted exits within seconds, instead of at its next full copy.

**Tests.** `TestWriterThatLosesItsLockAtItsStartWritesNoObject`, `TestWriterEndsAfterARejectedRenewal` and `TestLockHolderRepeatsATakeoverAfterAConflict` in `internal/ops/backup`.
