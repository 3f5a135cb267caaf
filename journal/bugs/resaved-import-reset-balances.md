# A re-saved file repeated an overwrite that format 1 had completed

**Found by:** review of the documented limits.

**Symptom.** After the upgrade, the same rows with CRLF line endings were a new import, which undid a payment.

**Cause.** The markers of format 1 have only a hash of the file's bytes, so the repeat cannot be recognized. In any format, one corrected row makes a new import of all rows, with the same effect.

**Fix.** A new overwrite without `--id` is refused if it would undo additions to a counter. Cost: an intended reset needs an `--id`. **What remains:** a put or a change of bounds leaves no trace of earlier additions, and nothing records that a cluster had format 1. Only refusing every overwrite without `--id` would cover it.

**Test.** `TestResavedImportOfFormat1UndoesNoPayment`, whose last part is the expected failure.
