# `import --overwrite` never completed beside a writer

**Found by:** an independent test of the fixes to `import`.

**Symptom.** Four clients wrote one bytes row of the file, and the import still ran after 40 s.

**Cause.** The guard that keeps the kind of a bytes row is a version check, which the batch repeated for as long as it failed. No released build had that guard.

**Fix.** After one failure, the batch reads its bytes rows in a `Transact`, which locks them after a conflict. A first fix added only the failed row, and a second test showed that writers of many rows still starved it. That remains the rule for rows beyond half of a read's size limit.

**Test.** `TestOverwriteCompletesBesideWritersOfItsRows`. It counts the rejections, because the unfixed import often completed by chance.
