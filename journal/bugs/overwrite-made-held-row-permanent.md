# `import --overwrite` without `--id` made a held row permanent

**Found by** the independent test of backups and imports.

**Symptom.** After the import of an unchanged export, the release of a hold with a `held` put was rejected with `row_replaced`, and its expiry left the row.

**Cause.** The import listed the holds only for a row with additions or a creation timestamp. A held put has neither, and cannot be told from any other bytes row.

**Fix.** It lists them for every existing bytes row.

**Cost.** One snapshot and a scan of the holds if the file has an existing bytes row, and another whenever such a row has been written since the last listing. An import with `--id` lists nothing.
Without holds, 10 rows took 69 to 95 ms against 67 to 72 ms before, and 20,000 took 0.88 to 1.04 s against 0.80 to 1.00 s.

**Test.** `TestEffectOfEveryWriterOnEveryKindOfHold`.
