# One machine, with relays that pace and random padding

## Problem

After [the new batching rule](pacing.md) and with incompressible orders, 144 nodes on 32 cores kept 11.8 cores busy at 40,000 purchases a second, where 8 were required. At
400,000 a second, both long runs collapsed, after 29 and 38 s, and up to a tenth of the purchases were refused.

All runs below are `crush` on the full dataset, on otherwise idle virtual machines, and passed. Variants alternated within one run, in windows of 2 s, and a figure is the median
of three to six windows. **The first run on a new machine is useless:** its host supplies each page on first use, `clear_page` takes 11% of the time, and the p99 is 0.7 to 1 s.

## The pace

The rule derived a leader's wake interval from the cores alone: 1.1 ms, and an entry every 4.5 ms. But the one disk completes only about 20,000 syncs a second, however many cores the machine has.

| Wake, entry interval in ms | 40,000/s: p50 / p99 ms | Busy cores | 400,000/s: p50 / p99 ms |
|---|---|--:|---|
| 1.1, 4.5 | 14.4 / 21 | 11.9 | 33.8 / 72 |
| 2.3 (1.9 at 400,000), 4.5 | 15.5 / 23 | 10.3 | 32.8 / 64 |
| 1.1, 6.8 | 14.9 / 19 | 9.9 | 28.1 / 51 |
| 2.3, 6.8 | 15.8 / 21 | 8.7 | |
| 3.4, 9, and the lazy follower every 60 | 19.4 / 26 | 6.8 | |
| *On a second machine:* 2.1, 8.4 | 17.0 / 22 | 8.1 | 27.3 / 48 |
| 1.6 (1.4 at 400,000), 8.4 | 16.7 / 21 | 8.7 | 29.3 / 58 |
| 2.1, 6.8 | 16.4 / 21 | 8.5 | 33.2 / 63 |
| 1.9, 10.1 | 18.7 / 24 | 7.4 | |
| 2.1, 8.4, and the lazy follower every 60 | 17.1 / 22 | 7.8 | |
| 2.1, 8.4, no stretch | | | 28.4 / 51 |
| 2.1, 8.4, two entries in flight | | | 27.7 / 49 |

The wake interval is now at least 47 us for each leader of the machine: 2.3 ms, and an entry every 9 ms. That costs 3 ms at the median of a light load. A machine with at most 15 cores is not affected.

## The disk throttles new blocks sooner

[Earlier](log-compression.md) we concluded that the disk slows to 450 MB/s after a burst, so I planned to cut a fifth of all bytes. That looked out of reach: entropy coding of the log and the tables
would cost an estimated 9 us a purchase. But the earlier collapses had ended by themselves after about 15 s, which is roughly when the logs begin to reuse their segments.

| `checkpoint_log_bytes` | MB/s | ms a write | Refused | p99 ms |
|---|---|---|--:|--:|
| 64 MiB | 420 to 660 | 0.4, then 13 to 27 from second 38 | 657,000 | 5,000 |
| 64 MiB, second machine | 400 to 640 | 0.4, then 17 to 21 from second 29 | 2,548,000 | 5,000 |
| 24 MB, the same machine | 500 to 600 | 0.2 to 0.6 | 0 | 78, with four worse variants |
| 24 MiB and Huffman coding, a third machine with 4 cores stolen | 360 to 570 | 0.7, then 6 to 13 from second 40 to 55 | 1,434,000 | 5,000 |
| The same with 3 cores stolen | 380 to 550 | 0.3 to 0.9, and 5 in the last 5 s | 95,000 | 1,584 |

So one disk accepted more bytes when they overwrote recent blocks. *Inferred:* the host's cache merges those writes. The third machine shows that this is no cure on a busy host. The default is now 24 MiB. The price is 2.7 times as many checkpoints under load, and so earlier
compactions. Runs longer than 60 s were not measured at this rate.

## New memory

From about second 20, clearing pages grew from 0.1 to between 1 and 3 cores on the third machine, and the writing of tables, which includes the copy into the page cache, from 1.1 to 2.4. The first two machines also had slow seconds from
second 17 to 25. *Inferred:* the guest has then used up the pages that it had touched before, and its host must supply each further one. The page cache of new tables takes about 180 MB of them a second. Dropping those pages after their sync was not
tried: refunds and compactions would then read from the disk.

## HTTP/JSON and the garbage collector

At 40,000 calls a second, most seconds have a p99 of 25 ms, and one in four has 47 to 86 ms: the gateway collects. I expected a collection that starts early, with a quarter of the ballast
still free, to need no assists. The generator's own collections still had 33 to 39 ms of them, and the p99 was 50.4 ms against 48.3. It was not kept. A gateway with 13 cores
instead of 9, and a ballast to match, had 50.2 ms.

## Result

Runs of 60 s with default settings on one machine, after a warm-up run. The first two rows alternated. Every verdict is `pass`.

| Workload | Commit | Stolen cores | p50 ms | p99 ms | Refused | Busy cores |
|---|---|--:|---|---|---|---|
| 400,000 a second | 242fc60 with the new IDs and padding | not recorded | 39.6, 53.5, 39.7 | 5,000 in each | 1,159,000, 509,000, 646,000 | 22.5 to 23.5 |
| 400,000 | bfeb19c | at most 0.04 | 26.7, 29.7, 24.0 | 99.6, 1,728, 37.5 | 0, 195,000, 0 | 22.8 to 23.6 |
| 300,000 | bfeb19c | 0.06 | 23.1 | 50.5 | 0 | 19.8 |
| 40,000 | bfeb19c | 0.03 | 18.2 | 23.6 | 0 | 8.6 |
| 250,000 through `CommitStream` | bfeb19c | 0.09 | 24.1 | 34.3 | 0 | 21.4 |
| 40,000 by gRPC calls, 20 s | bfeb19c | 0.02 | 21.4 | 29.0 | 0 | 15.5 |
| 40,000 by HTTP/JSON calls | bfeb19c | 0.04 | 20.4 | 42.9 | 0 | 16.9 |

While a disk write takes 0.2 ms, the typical second at 400,000 has a p99 of 32 to 35 ms, against 45 to 55 before. But in two of three runs a write took 2 to 10 ms from about second 33, and so it did from second 44 of
the run at 300,000, which wrote only 420 MB/s and followed a throttled run. So the disk still decides the figure, and its limit is no fixed bandwidth: the best run wrote 540 MB/s throughout. The shorter log softened the collapse and did
not remove it. A purchase logs 760 to 780 bytes instead of 910, and writes about 1,330 in all. The tables are the next part to shrink.

At 40,000 a second, this machine kept 8.6 cores busy at a pace that was longer than the one that took 8.1 on the second machine. I did not find out whether the machine or later commits caused that.

## Where the bytes go

Bytes a purchase on three replicas at 400,000 a second, from the logs and tables of one shard and from the tester's counters. The tester keeps its history in memory, and the file system has no journal.

| Part | Before | After | Floor |
|---|--:|--:|--:|
| Log entries | 705 | 528 | 390 |
| Frame headers and padding to 4 KiB, 0.015 syncs a purchase | 60 | 50 | 0 |
| Zeros in new segments: none above 1 MB/s | 0 | 0 | 0 |
| Tables: 221 bytes of keys and values on each replica before compression, of which orders are 66%, outcomes 25% and counters 9% | 515 | 515 | 270 |
| Compactions: hardly any in 60 s; later, with one shard's rows in memory | 450 | 70 | 0 |
| **In 60 s** | **1,280** | **1,090** | **660** |

The floor counts 10 bytes of entropy for the ID, 8 for the request hash, 55 for the order, and the keys and amounts of the counters. [Columns](log-compression.md#columns) shrank the log, and
[table boundaries](table-boundaries.md) the compactions. These did not make it:

| Option | Result |
|---|---|
| Zstandard for checkpoints | 132 bytes a purchase instead of 171, for 2.8 us instead of 1.0 on each replica. That is a tenth of all bytes for a tenth more CPU time, and Pebble creates a decoder for each block that it reads. |
| Blocks of 64 KiB, or a restart interval of 64 | 168 and 170 bytes instead of 171. |
| Orders that stay in the log | By calculation 270 bytes fewer. But no segment could be reused, so all 580 bytes of the log would go to new blocks, and erasure and state transfers would need a second kind of file. Not built. |
| Followers drop their new tables from the page cache | The cache grew by 6 GiB instead of 11, and system time was 2.5 to 3.0 cores instead of 2.8 to 3.7, in one overloaded run each with different steal time. After a failover, refunds would read from the disk. Not kept. |
| A checkpoint every 8 MiB, so that the host merges the log's writes | By calculation the counters' compactions would then cost 5 us a purchase. Not tried. |

I first measured this disk at 410 MB/s for new blocks and 650 for overwrites, with synced writes of 32 KiB, and took that for the throttle. It was the limit on requests: with 256 KiB, the same disk took 920 MB/s of new blocks.

## Checkpoints yield to the logs

A checkpoint that fell behind wrote faster, so a throttled disk received more. But commits wait only for the logs, and the next buffer has capacity for another 10 to 20 s. The job now waits for the writeback of each chunk.
If that takes 2 ms more than twice its best time, it pauses for 64 times the excess, less as the next buffer fills. This bridges a burst, and cannot help a disk that stays too slow.

At 220,000 a second, beside another writer of 550 MB/s that saturated the disk, the worst second's p99 was 251 ms with it and 823 ms without (one run each, on a busy machine).

### Result

Runs of 60 s in this order, on one machine with at most 0.2 cores stolen, whose memory had been touched once before. All passed, and none refused a purchase.

| Offered a second | p50 ms | p99 ms | Busy cores | What raised the p99 |
|--:|--:|--:|--:|---|
| 400,000 | 29.2 | 60.9 | 24.6 | From second 45 the disk took only 380 MB/s, and the seconds had 56 to 73 ms. Such a throttle used to cause timeouts. |
| 400,000 | 26.0 | 51.2 | 24.4 | The same in the last 3 s, and the two waves below |
| 400,000 | 27.2 | 242.8 | 24.6 | One pause of 320 ms at second 31, in which the generator lagged by 231 ms too |
| 450,000 | 33.1 | 131.7 | 25.8 | Seconds 4 to 6 and 37 to 43 |
| 450,000, checkpoints that do not yield | 27.8 | 62.1 | 25.4 | Seconds 32 to 39 |
| 500,000 | 36.9 | 366.6 | 26.3 | A pause at second 33, and then too little CPU time |

A typical second at 400,000 has 33 to 42 ms, and the disk writes 455 to 490 MB/s. Each run has a wave of 45 to 77 ms in seconds 5 to 7, *inferred* to be the checkpoints with the
remaining rows of the load, and another from about second 25, when a disk write takes twice as long. The long pauses are unexplained. I suspected the generator's one garbage collection,
but in a run at 260,000 that took 26 ms and did not show in the p99.

The pair at 450,000 suggests that yielding cost something while the disk was not throttled. *Inferred:* all replicas pause at a slow moment, and then catch up together at full speed. So the lag from such
pauses is no longer made up, unless the next buffer's capacity requires it. That change was not measured on a quiet machine.

## Pace and priorities at 400,000 a second

Three runs of 60 s on one machine, shortly before 57c6e31. All passed. In the last two, eight variants alternated each second, so neither has default settings.

| Run | p50 / p99 ms | Variants |
|---|---|---|
| Default settings, other jobs on the machine | 29.8 / 58 | |
| Other jobs on the machine | 32.2 / 236 | No stretch, 40% of it, a relay with a higher priority or shorter time slice, shorter wake intervals, and checkpoints that do not yield: the median window's p99 was 51 to 76 ms, against 58 unchanged. |
| An otherwise idle machine | 23.6 / 38 | Entry intervals of 70 and 130%, `nice` by role, `SCHED_BATCH`, and half the client's pause: 33 to 40 ms, against 35 unchanged. |

No variant was outside the quartiles of the unchanged one, and none was kept. The full-length series in `docs/performance.md` did not repeat the 38 ms.
