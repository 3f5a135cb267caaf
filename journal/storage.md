# Storage: sorted checkpoints and resident counters

## Problem

At 250,000 purchases a second, the whole machine has 128 us of CPU for each purchase, and a node has
170 MB. Pebble's ordinary write path would take more than half of that CPU. The target for storage was
12 us on all three replicas together, background work included. Data must still be able to exceed memory.

## Method

`BenchmarkPurchase` in `internal/disk/storage` runs one of 48 shards: three stores with 790,000 counters, log
entries of 20 purchases, reads on the leader only. It reports process CPU time, so checkpoints and
compactions count, and so does the generator. 312,000 purchases are one minute at 250,000 a second, and
2,000,000 are 15 minutes at 100,000. It does not count compaction that is still owed at its end. The
machine (32 AMD EPYC vCPUs) had other work on it, so compare figures only within one table.

## Memtable against sorted checkpoints

Three alternating runs of 312,000 purchases:

| design | CPU us a purchase | table bytes written a purchase and replica |
|---|---|--:|
| Pebble batches, 16 MB memtable, Bloom filters, 100 MB cache (`Purchase/memtable`) | 80.4, 74.9, 72.5 | 373 |
| hash-indexed buffer, one ingested table a checkpoint, resident counters (`Purchase/buffered`) | 6.6, 7.5, 8.4 | 101 |

The memtable variant stays in the benchmark. It is not a production switch, because it won nothing that
this workload needs. What the chosen design pays:

- A lookup that reaches Pebble costs 40 to 70 us with 5 to 7 tables, and more with more. Each checkpoint
  adds a table to read until the next compaction. Refunds and duplicate requests pay this.
- A one-row scan costs 0.2 ms, for a seek in every table and every sorted run.

## Each change by itself

312,000 purchases, CPU us a purchase. Each row adds to the one above. Commit 7636115 is the first version.

| change | three runs |
|---|---|
| first version, columnar tables | 16.7, 16.9, 14.9 |
| row-oriented tables (also 8% smaller) | 14.9, 15.1, 14.4 |
| the same, measured again beside the next three | 15.1, 15.4, 14.0 |
| queue 16 writes and prefetch their filter block, index slot and cache bucket | 13.6, 12.7, 11.9 |
| prefetch the next record of each run in the merge | 11.2, 11.0, 11.2 |
| radix sort on 8-byte key abbreviations instead of `slices.SortFunc` | 10.5, 8.7, 9.4 |

A cache miss costs about 160 ns here, and a write had four. That is why a 12-line assembly function for
`PREFETCHT0` exists.

Tried without gain:

| change | three runs | against |
|---|---|---|
| MinLZ instead of Snappy | 14.0, 14.6, 15.3 | 14.9, 15.1, 14.4 |
| no compression (195 bytes a purchase instead of 102: 53 GB for 90 million) | 13.9, 13.8, 15.0 | 14.9, 15.1, 14.4 |
| 4 KiB blocks (disk lookup 50 us instead of 55, full scan 25% slower), 624,000 purchases | 7.8, 7.8, 7.7 | 8.2, 7.2, 7.8 |
| prefetch 3 lines of a cache bucket instead of 5, 624,000 purchases | 7.9, 7.5, 7.8 | 7.8, 7.8, 7.7 |

## Structure

The starting idea was one hash table for both dirty and clean rows, with arenas and eviction. It was not
built. Two separate structures are simpler, and the prefetch queue hides the extra miss:

- The **write buffer** is append-only, so a checkpoint freezes it by exchanging two pointers.
- The **row cache** never holds the only copy of a row, so it needs no allocator and no dirty state. Rows
  sit inline in 512-byte buckets. With 44 MiB, 86 of 790,000 counters were evicted.

The starting idea also sorted the dirty rows in the background. But scans need them in order too, and the
first scan of a full buffer would have sorted 260,000 rows on the event loop. So every 4,096 new records
are sorted at once, while they are in the CPU cache (0.2 ms), and scans and checkpoints share one merge.

There is one Bloom filter for all keys, and Pebble's are off. This was reasoned, not measured by itself:
they need the same bits in the block cache, and a lookup still visits each table. The filter has a fixed
size, so it degrades as rows pile up. [The memory budget](memory-budget.md#current-behaviour-in-brief) has the sizing rule.

The warm-up after a restart races with writes. It needs no versions: until it ends, the loop's filter holds
exactly the keys written since it began, so a row that the filter may contain is skipped.

## Compaction

Rewriting a row costs about as much as checkpointing it, so the lever is how seldom that happens. In the
first version, with compaction after 6 to 10 checkpoints, 2,000,000 purchases cost 21.4 us each, and writing
compaction output was 23% of the profile. With 9 to 14 and the changes above they cost 8.8, 9.2 and 9.4 us,
and wrote 101 to 135 bytes each. One run of 6,000,000, at a load average of 20 to 34, cost 17.7 us and
wrote 204 bytes each. So the 12 us target holds for the 15-minute run, but not for hours at the full rate.
Tiered compaction would help there, and Pebble has none.

Every checkpoint adds a sublevel, however small it is. A 30 s checkpoint timer would make an almost idle node
rewrite its base level every few minutes, so the timer is 5 minutes.

## Latency grew during a long sale

On 4 shards of 256 MiB, 600 s at 65% of the peak raised the p99 from under 75 to over 300 ms. The suspects were compactions, lookups of new IDs in a
filling filter, and the garbage collector. One such shard (9.5M rows, 22,000 purchases a second, on 8 shared cores) showed something else.
Lookups in the tables stayed at 12,500 a second, and collections at 1.2 a second. But compactions were paced to 2 MB/s until 14 sublevels, and
the shard needed more, so the count settled where the pauses had nearly ended. `pebble.DB.Get` opens a table in every sublevel, at about 4 us each.

| Tables that a lookup may read, after | 30 s | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 | 300 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Paced by the sublevel count alone | 5 | 10 | 16 | 21 | 14 | 18 | 22 | | | |
| 128 lookups also end a pause (kept) | 6 | 10 | 14 | 7 | 12 | 7 | 12 | 6 | 11 | 16 |

The second run often got too little CPU time to commit the whole rate. At 20 tables and more a lookup took 122 us, and lookups were 60% of the leader's CPU time.
The pace had been chosen for stores that fit in memory, where a sublevel costs nothing. Those, and all followers, keep it.

With that change, `crush --shards 4 --tune memory_bytes=268435456` peaks at 125,000 a second on 24 cores. In 240 s at 81,000, a lookup had 5 to 15 tables, and the median second's p99 was
19, 21, 24 and 25 ms in the four minutes. A leader's CPU use still rose from 2.3 to 2.7 cores, and its collections from 1.5 to 2.3 a second. I suspect the levels below 0, which have no filters.

One run of 600 s at that rate (48cc4df, 32 cores) missed the target of 1.5 times the first minute. It passed, and refused 0.15%.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The median second's p99, ms | 21 | 25 | 23 | 24 | 21 | 1,286 | 109 | 70 | 75 | 58 |

The host withheld 3.05 cores on average, beside 10.9 busy ones. A step that then recedes fits that better than a growing store, but steal time was not recorded by minute, so the cause is open.
A repeat should record it, and each leader's `read_amplification` and compaction bytes.

| Option | Result |
|---|---|
| A pool of open iterators with `SeekPrefixGE`, in place of `Get` | 90 us instead of 122 in that run, and 44 instead of 53 in `BenchmarkColdGet`. But an iterator reads every level, where `Get` stops at the first hit: with 21 large checkpoints it took 95 us against 83. I had expected a flat cost. Not kept. |
| Compaction from 4 to 6 sublevels | By calculation it costs the three replicas as much as it saves the leader. Not tried. |
| Separate tables for orders and outcomes, which UUIDv7 IDs only append | They are most of the bytes, and need no compaction. [Built later](table-boundaries.md). |

## Wrong guess: huge pages are free

Timing each `Put` showed pauses of 8 to 15 ms, and one of 265 ms when the row cache grew. This virtual
machine returns free memory to its host, so touching 64 MB of fresh huge pages takes 186 to 304 ms, against
2 ms for pages freed a moment earlier. A goroutine now populates the buffers and the cache's next size ahead of
their use. In two runs of 312,000 purchases the longest `Put` was then 0.6 and 8 ms (15 before), and the longest
start or completion of a checkpoint 0.4 ms. A load at a million rows a second still outruns it (13 and 109 ms).

Other pauses of the loop: a digest copies the buffers (23 to 32 ms when both are full), a snapshot chunk of
256 KiB takes 2 ms, and installing a snapshot 2 to 59 ms. `Open` takes 8 to 13 ms.

## Warm-up pace

Warming 1.4 million rows takes about 1 s of CPU. At first it ran at half a core (1.3 s). In a profile of a
restart it was half of a node's CPU time, and competed with the log replay that serving waits for. A follower
reads no rows, so the warm-up now takes an eighth of a core (6.2 s), and runs unpaced from the first lookup that
reaches the disk (0.6 s). The price is that leadership returns to a restarted replica a few seconds later. The
effect on a restart of the whole cluster was not measured.

## In the real cluster

`puckett run crush --rate-scale 3 --duration 45s --profile-directory DIR`, 144 nodes, 119,756 purchases a
second, verdict `pass`, one run with other work on the machine. In 20 s profiles, in which a shard commits 50,000
purchases, storage took 0.20 s on a follower and 0.27 s on a leader. That is about 13 us a purchase on three
replicas, of 127 in all, from only 47 samples. Checkpoints were half of it.

Peak node memory was 25.1 GiB in an overloaded run with a default of 100 MiB, so the default is now 88 MiB, with 24 rows
to a cache bucket instead of 20 (167 of 790,000 counters evicted). The run above peaked at 20.5 GiB. The
benchmark figures above predate this change. In a two-shard run at the same rate for each shard as 250,000 a second,
20 of 620,000 lookups reached Pebble.

Writes are paced and written back in 256 KiB pieces so that log syncs do not queue behind them. The gain over
unpaced writes was not measured.

## What the tests found

- Pebble does not mark a truncated table, a lost format marker or a damaged options file as corruption, so a
  node would have refused to start instead of rejoining. `TestDamageIsNeverAnAbsentRow` found it.
- `pebble.Open` starts a due compaction and waits for it, and compactions are paced to 2 MB/s. With 9.5 million rows in a
  shard, restarts took 23 s. A goroutine dump showed the wait in `scanObsoleteFiles`. The scheduler now holds the only
  compaction slot until `Open` has returned.
- Every `pebble.Open` writes the manifest on a background goroutine, where a full disk can only panic.
  Recovering inside `Open` did not work for that reason. `Open` now writes a probe file first.
- The first version of that probe created the directory without a sync. Pebble then no longer synced its parent,
  and a power loss dropped the whole store. `TestCrashAtEveryFileOperation` caught it before the commit.

## Current behaviour in brief

A checkpoint begins when the write buffer is 70 to 90% full, or when the replica asks. A job writes its rows and record to tables, which
Pebble ingests atomically. It ends when the next buffer has 80% of that size, and bypasses the page cache unless lookups read the tables.

Each large range of new keys, such as those with a UUIDv7, [gets its own table](table-boundaries.md#design), which is not compacted again. Rows with random IDs are.

Compaction starts after 9 to 14 checkpoints, and its [pace](large-stores.md#random-ids) rises as they accumulate. On a saturated disk, both pause for the logs until they are urgent.

A replica stops applying entries while both buffers are full, and a checkpoint waits at 48 uncompacted ones. A leader avoids both: it [limits its writes](write-limit.md) to the free space
divided by the time that the checkpoint or compaction needs, and refuses the excess as `overloaded`. Its status then has that rate, in bytes a second, as `storage.write_limit`.

A deleted row stays as a tombstone until a compaction. Scans that pass many of them start a checkpoint or compact their range.
