# A copy of a log segment was overwritten and became part of the log

**Found by:** independent history check.

**Symptom.** An operator copied each segment to `NAME.bak`, and later removed the copies. All three replicas had appended commits to them, which were then on no disk.

**Cause.** `Sscanf` accepts any text after its format.

**Fix.** A node refuses to start beside such a file, and names it. Ignoring it would lose the entries that an earlier release has written to it. The other uses of `Sscanf` on file names compare the whole name. Cost: the operator must move or rename the file.

**Test.** `TestCopyOfASegmentIsRefusedByName`.
