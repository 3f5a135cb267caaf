# A move kept a stale table, and the moved replica lost commits

**Found by:** independent test of the operator's tools.

**Symptom.** The source of a move lost its disk after a table had been copied, and received a state transfer. The move succeeded, and the moved replica then sold an eleventh of ten seats.

**Cause.** A table was identified by its name, size and last 64 KiB. Those are its index, which does not depend on the values, and a new database reuses file names.

**Fix.** The checksum covers the whole table. Each side computes it once for a file, which it recognizes by inode, size and modification time, so the round after the seal reads only new tables. An ID of the database would not have covered a source that returns to an older copy of its disk. Cost: each side reads the tables once more, and a source that restarts after its seal reads all of them while its shard has two replicas.

**Test.** `TestTableWithTheSameNameSizeAndEndIsCopiedAgain`.
