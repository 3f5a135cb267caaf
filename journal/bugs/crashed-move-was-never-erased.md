# The files of a node that crashed during a move were never erased

**Found by:** review of the open leads.

**Symptom.** A sealed source that was down at the takeover kept its store for ever. So did a destination that was down at `cancel-moves`.

**Cause.** Only that node deleted its files, and the cluster file no longer starts it.

**Fix.** With `erasure_time`, the machine's other nodes delete the files once the replica's holder has rejoined and is not moving to that directory. On a machine without nodes, a failing `cluster up` or `node` does. The record of the move stays.

**Test.** `TestFilesOfACrashedSourceAreErasedAfterTheTakeover`, `TestFilesOfACrashedDestinationAreErasedAfterTheCancellation`.
