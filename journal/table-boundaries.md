# Keeping appended rows out of compactions

## Problem

A checkpoint was one table from its first key to its last. So every compaction rewrote all of them, although orders and outcomes are nine tenths
of the bytes, never change, and arrive almost in key order with UUIDv7 IDs.

## Design

Pebble ingests each table into the lowest level where no stored key lies between its bounds. So it is enough to choose the boundaries of a checkpoint's tables:

- **Appended ranges.** The job sorts one in 64 keys of the buffer, and probes the stored tables at 32 of them. A range without stored keys, of at least 8,192 rows and
  a sixteenth of the checkpoint, gets its own table. The store knows nothing of key prefixes, so any time-ordered key benefits.
- **Skipped tables.** IDs arrive some milliseconds out of order, so a few rows fall below the previous checkpoint's last. A table with those and the counters would span all earlier
  orders, and draw them into the next compaction. So a table also ends where it would pass over whole tables of the last level.
- **Split tables.** The table of the initial load spans the place of the first orders. Pebble's `IngestSplit` divides it without a rewrite.

A range in which a sampled row is deleted is not treated as appended, because tombstones in the last level would stay there. The price is about six tables a checkpoint instead of one.
A client whose clock is far ahead leaves stored keys inside later ranges. Those checkpoints are then compacted as before.
