# Erasure does not reach a stopped replica or a replaced machine

**Found by:** review of the documented limits.

**Symptom.** A deleted value stays in a stopped replica's files. It can also stay in the logs of the two running ones: for over 30 s with `erasure_time=3s`, although they had excluded the third.

**Cause.** Only a running node rewrites its store. Its peers retain the log that it lacks, up to a size and regardless of age.

**Open.** No process runs that could erase the stopped files. That would need encryption with keys that the peers can destroy. The peers could trim their logs by age, at the cost of a state transfer; that has not been tried.

**Tests.** `TestDeletedDataLeavesTheFilesOfAStoppedReplica` and `TestDeletedDataLeavesTheLogBesideAStoppedReplica` are expected to fail.
