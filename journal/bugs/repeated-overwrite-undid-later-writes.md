# A repeated `import --overwrite` undid later writes

**Found by:** the independent test of restores and imports.

**Symptom.** An operator who had lost the output repeated a completed overwrite without `--id`. It reset a wallet that a read-then-write transaction had debited, and brought back a redeemed voucher.

**Cause.** [By design](../import-and-restore.md#a-repeated-overwrite-and-rows-that-change-during-one), it was a new import, whose checks cover only additions and holds.

**Fix.** It is a repeat, and writes nothing. It exits 0 if all rows equal the file, and otherwise asks for an `--id`. The numbering of runs is deleted.

**Cost.** A job that returns to an earlier file needs an `--id`, such as the date.

**Test.** `TestRepeatedOverwriteSucceedsOnlyIfTheRowsEqualTheFile` and `TestCompletedOverwriteIsAppliedAgainOnlyWithANewID`. They replace two tests that required the former behavior.
