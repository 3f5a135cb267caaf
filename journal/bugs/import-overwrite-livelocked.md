# `import --overwrite` never completed beside a writer

**Found by:** an independent test of the fixes to `import`.

**Symptom.** Four clients wrote one bytes row of the file, and the import still ran after 40 s.

**Cause.** The guard that keeps the kind of a bytes row is a version check, which the batch repeated for as long as it failed. No released build had that guard.

**Fix.** After one failure, the batch reads its bytes rows in a `Transact`, which locks them after a conflict. A first fix added only the failed row, and a second test showed that writers of many rows still starved it. A second fix locked rows up to half of a read's size limit, and a third test showed that larger rows then failed the import. A batch whose rows exceed that limit is now halved, with a marker for a resume.

**Test.** `TestOverwriteCompletesBesideWritersOfItsRows`. It counts the rejections, because the unfixed import often completed by chance. `TestContendedBatchAboveTheReadLimitIsWrittenOnce` has the large rows.
