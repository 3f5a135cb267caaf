# A restored copy behind a symbolic link was never erased

**Found by:** review of the open leads.

**Symptom.** The link disappeared, and its target kept a deleted value.

**Cause.** The rename and the removal applied to the link.

**Fix.** Both apply to the locked target, and the link is removed last. After a crash, only a directory with the suffix `.erased` is deleted, so a target that is in use again is safe. A target that cannot be renamed, such as a mount point, gives a warning at each attempt.

**Test.** `TestDeletedValueLeavesEveryCopyOfARestoredDirectory`.
