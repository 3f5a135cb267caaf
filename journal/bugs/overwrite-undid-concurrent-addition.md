# `import --overwrite` undid what began after its check, and skipped an earlier file

**Symptom.** An addition or a hold between the check and a batch, or before a resume, was replaced. A return to an earlier file wrote nothing and exited 0. A reordered file of format 1 created deleted rows again.

**Fix.** See [the design](../import-and-restore.md#a-repeated-overwrite-and-rows-that-change-during-one). It replaces the mechanisms and tests of the earlier import bugs about format 1 and stated bounds.

**Tests.** `TestOverwriteKeepsWhatBeginsAfterItsCheck`, `TestOverwriteUndoesNoConcurrentAddition`, `TestCompletedOverwriteIsAppliedAgainUnlessItHasAnID`, `TestImportOfFormat1IsNotRepeated` and `TestStatedDefaultBoundIsNotSkippedSilently`.
