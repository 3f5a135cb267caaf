# Restored copies of other hosts' nodes are never erased (open)

**Found by:** independent test of the operator's tools.

**Symptom.** After a restore on three hosts, a deleted value was still in six tables after three times `erasure_time`.

**Cause.** The restored directory has the store of every node, and the procedure copied it whole to every host. A host runs only its own nodes, so nothing rewrites the others' files.

**State.** Not fixed. The procedure now copies only a host's own nodes, but a whole copy still keeps the data. Deleting the other directories at the first start was rejected:
hosts may share the directory, and a node that has not started yet would lose its store. `restore` could instead write one directory for each host.

**Test.** `TestDeletedValueLeavesEveryCopyOfARestoredDirectory`, an expected failure.
