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

Pebble never merges the tables of its last level, and a store at full load would gain 40,000 a day. So beyond 1,024 small ones, the store rewrites adjacent ones, 64 MiB at a time.
That costs one more write of each row, but only after about an hour of full load.

## Result

One store received a shard's rows in real time, with UUIDv7 IDs and a checkpoint every 4 s, and looked up each counter and ID as a leader does. Both versions ran at the same time on a
busy machine, once each, so the byte counts are firm and the CPU times are rough.

| 20,000 purchases a second, 9.5M counters, 256 MiB; minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Compaction bytes a purchase, one table | 178 | 158 | 467 | 301 | 469 | 470 | 714 | 195 | 799 | 484 |
| With boundaries | 26 | 42 | 11 | 21 | 30 | 37 | 43 | 48 | 53 | 57 |
| CPU us a purchase, one table | 32 | 31 | 42 | 38 | 43 | 46 | 47 | 38 | 41 | 38 |
| With boundaries | 27 | 32 | 34 | 36 | 37 | 38 | 34 | 33 | 37 | 35 |

So the store did cause a part of the [drift in a long sale](storage.md#latency-grew-during-a-long-sale): its writes tripled, in bursts of up to 1,200 bytes a purchase over 30 s. What still grows is
level 5, which appears in minute 2. It collects the changed counters, so it is bounded by their size, and a lookup of another counter reads one more block. Collections rose from 42 to about 65 in 30 s with it, in both versions.

At 17,000 purchases a second with 0.8M counters in memory, which is one shard of 12 servers at 800,000, compactions wrote 24 bytes a purchase in 240 s instead of 150. A lookup ended at 8 tables instead of 20.

## The stall with `checkpoint_log_bytes` of 24 MiB

On 12 servers at 800,000 a second, 24 MiB had a stall of 4 s at second 43, and 64 MiB had none. With 24 MiB the first compaction falls at that time, and with 64 MiB after the run.
Six shards at the same rate for each did not reproduce it: the p99 was 18.9 ms with one table and 19.1 ms with boundaries. So compaction alone stalls nothing, and checkpoints exerted no back-pressure.

The disk can, though. Deleting 7.7 GB from ext4 with the mount option `discard` stopped all other writes for about 3 s, in two of two tries. The first compaction used to write and then delete about 110 MB on each replica,
and now about a tenth of that. *Inferred, not confirmed on the servers:* that was the stall. The default stays at 24 MiB, since the number of checkpoints now hardly affects the compacted bytes.
