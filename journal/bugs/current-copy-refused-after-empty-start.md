# A current copy was refused after a start on an empty directory

**Found by** an independent test of the operator's tools.

**Symptom.** After a crash, the nodes started on a new, empty link target, and were stopped before they joined. A copy of the original at that target was then refused as outdated.

**Cause.** The stop created a token in the empty directory and logged it as synced. The original and its copies lacked it.

**Fix.** A token is logged as synced only if the locked directory is the target of the latest record. That only omits lines, so it refuses no further start.

**Test.** `TestCurrentCopyPassesAfterAStartWithoutAJoinOnAnEmptyDirectory` in `internal/ops/cluster`. The case was rerun on real processes.
