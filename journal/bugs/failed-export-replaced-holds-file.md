# A failed export replaced its holds file

**Found by:** review of the commands.

**Symptom.** After a failed `export --overwrite --holds FILE`, the earlier export's rows lay beside the holds of a later snapshot.

**Cause.** The holds file was renamed into position before the first row was written.

**Fix.** It is renamed after the last row. The two files are still renamed one after the other, so a crash or a failed sync in between leaves the same mismatch.

**Test.** `TestFailedExportKeepsItsHoldsFile`.
