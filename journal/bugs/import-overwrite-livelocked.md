# `import --overwrite` never completed beside a writer

**Found by:** an independent test of the fixes to `import`.

**Symptom.** Four clients wrote one bytes row of the file, and the import still ran after 40 s.

**Cause.** The guard that keeps the kind of a bytes row is a version check, which the batch repeated for as long as it failed. No released build had that guard.

**Fix.** After one failure, the batch reads that row in a `Transact`, which locks it after a conflict. So each such row costs at most one rejected attempt.

**Test.** `TestOverwriteCompletesBesideWritersOfItsRows`. It counts the rejections, because the unfixed import often completed by chance.
