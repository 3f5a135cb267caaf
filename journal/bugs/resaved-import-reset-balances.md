# A re-saved file repeated an overwrite that format 1 had completed

**Found by:** review of the documented limits.

**Symptom.** After the upgrade, the same rows with CRLF line endings were a new import, which undid a payment.

**Cause.** The markers of format 1 have only a hash of the file's bytes, so the repeat cannot be recognized. In any format, one corrected row makes a new import of all rows, with the same effect.

**Fix.** A new overwrite without `--id` is refused if it would undo additions to a counter. Cost: an intended reset needs an `--id`.

A put, a deletion or a change of bounds leaves no trace of additions. But outcomes are stored in the order of their IDs, so the markers of format 1 can be found without the hash. A scan can now list the IDs of imports, and no others.
A new overwrite is refused if format 1 ran one with the same `--id`, or if neither has one. Cost: on such a cluster every new overwrite needs an `--id`; protocol 5 and the SDK have one more kind of scan.

**Test.** `TestResavedImportOfFormat1UndoesNoPayment`, `TestOverwriteWithoutAnIDUndoesNoPayment`, `TestOnlyTheIDsOfImportsCanBeListed`, and the mutation `scan-omits-import-ids`.
