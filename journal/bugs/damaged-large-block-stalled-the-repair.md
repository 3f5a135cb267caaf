# A damaged large block stalled the repair

**Found by** the independent test of the core.

**Symptom.** After 60 reads of a damaged block of 250 KB, the replica stayed in its close for 28 to 43 s, at full CPU use. It logged the damage only after the close.

**Cause.** After a checksum mismatch, Pebble searches for a flipped bit with up to 327,680 checksums of the block, about 4 s for 250 KB. Each read repeated that, and `DiskStore.Close` ran all queued pages.

**Fix.** `checkedTable` verifies each block of at least 20 KiB before Pebble gets it, so no read, compaction or scrub starts that search on one. Pebble 2.1.7 reads a local table one block at a time, except for its footer. A closing store skips its queued pages and view reads. The same repair now takes 1.2 to 1.7 s.

Failing all reads of a closing store was rejected: the close would still wait for the search in progress, and the scrub and compactions would still run it.

**Cost.** A second CRC-32C of each such block that is read from a file. Lookups from disk, alternating on a loaded machine, took 26 to 39 µs for a value of 30 KB (30 to 41 before), and 17 to 28 µs for a small row (16 to 19 before), which gains only a comparison. Smaller blocks, and the temporary table of a spilled view, still get Pebble's search.

**Tests.** `TestDamagedLargeBlockFailsBeforePebbleVerifiesIt` and `TestCloseSkipsQueuedReads`.
