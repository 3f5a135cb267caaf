# One failed removal of a log segment kept deleted values

**Found by** an independent test of the core.

**Symptom.** `log/` was read-only for 25 s. A deleted value stayed in a segment beyond `erasure_time`.

**Cause.** The log forgot the segment and discarded the error. Only the next start listed the file again.

**Fix and cost.** It keeps the path, and repeats the removal with each later one of old segments.

**Test.** `TestFailedRemovalOfAnOldSegmentIsRepeated` in `internal/disk/wal`. The case was rerun on real processes.
