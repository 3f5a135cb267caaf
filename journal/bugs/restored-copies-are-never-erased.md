# Restored copies of other hosts' nodes were never erased

**Found by:** independent test of the operator's tools.

**Symptom.** After a restore on three hosts, a deleted value was still in six tables after three times `erasure_time`.

**Cause.** The restored directory has the store of every node, and the procedure copied it whole to every host. A host runs only its own nodes, so nothing rewrites the others' files.

**Fix.** With `erasure_time`, nodes delete a restored directory that is still unused after its own node has rejoined. Deleting it at the first start was rejected: hosts may share the directory, and a node that has not started yet would lose its store. It is renamed first, so that no node can start on a part of it.

**Test.** `TestDeletedValueLeavesEveryCopyOfARestoredDirectory`.
