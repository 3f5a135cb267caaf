# A damaged table ended the node instead of being repaired

**Found by** an independent test of the storage layer.

**Symptom.** One flipped bit in the version of a table's footer made the node panic at every start. A table that was truncated, or a log segment that was deleted, under a running node ended its process.

**Cause.** The footers of Pebble's table format 4 have no checksum. As version 5 a table makes Pebble panic, and as version 1 or 2 its values are misread, which showed as `ErrIncompatible`.
Pebble returns a short read as a plain `io.EOF`, and the log returned a missing segment as a plain `ErrNotExist`. The node repairs only `ErrCorrupt`.

**Fix.** Pebble reads tables through `checkedFS`, which returns `ErrCorrupt` for a short read and for any version but 4, the only one that a release has written. That covers lookups, scans, the warm-up and compactions alike.
The log marks a missing segment. The cost is one `fstat` when a table is opened.

**Rejected.** Table format 6 has a footer checksum, but is slower to write, and existing tables would keep the defect. Recovering from the panic is impossible on Pebble's own goroutines.

**Tests.** `TestOtherVersionInATableFooterIsCorruption`, `TestTableTruncatedUnderAnOpenStoreIsCorruption` and `TestSegmentDeletedAfterOpenIsCorruption`.
