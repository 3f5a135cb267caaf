# What less work for the disk could gain

## Problem

`crush` should have a p99 of 50 ms for 60 s at 400,000 purchases a second, and then at 500,000. The disk's [slow phases](throttled-disk.md) prevent that. **The target is still missed.**
Unsafe builds measured what each remedy could gain at best. None reached the target with any margin, so none was built.

All runs had 144 nodes, the verdict `pass`, and one of six otherwise idle machines with 32 vCPUs. Their disks differ, so compare only figures of one machine (A to F). Most are single runs.

## What starts a slow phase

One thread wrote 64 KiB at a time with `O_DIRECT`, and synced every eighth write. A stall is a call of more than 2 ms.

| Machine | MB/s: rewritten (size of the cycle) + new | Stalls |
|---|---|---|
| A | 200 (4 GB) + 110 | From second 40 to the end at 75, for a fifth to a quarter of the time |
| A | 200 (4 MB) + 110 | Three in 75 s |
| B | 250 (4 GB) + 0 | One in 60 s |
| B | 100 (4 MB) + 250 | In seconds 25 to 45 and from 60, for up to half of the time; as little as 212 MB/s |

So neither the bandwidth nor the number of requests starts a phase: **distinct blocks do**, after 6.5 to 8.5 GB of them here. Within a phase every kind of request stalls.
*Inferred:* the host writes its cache back at a threshold, which also counts earlier runs. Real runs met their first phase after 7 to 18 GB.

A run at 400,000 writes 6.5 GB of tables, cycles through 6.5 GB of logs, and follows a load of 2.3 GB. With the [entropy](one-machine.md#where-the-bytes-go) of 73 bytes a purchase, three replicas need 5.3 GB
in any encoding. With the load's tables and the smallest log, that is at the lower threshold.

## The sync

The variants alternated each second in one run at 400,000 on B, with 0.1 cores stolen. A cell is the median second's p99 in ms.

| Variant | Normal disk, 10 to 12 seconds each | Slow phase, 6 to 8 each |
|---|--:|--:|
| Default: data, inode, flush | 40.6 | 244 |
| No sync at all, which bounds a sync of one request, and fewer syncs for each entry | 38.8 | 228 |
| No inode write: the data, then `fdatasync` of a clean file | 44.4 | 253 |
| A concurrent `fdatasync`, so that the inode is written beside the data | 53.4 | 289 |
| `SCHED_BATCH`, which saved 1.2 cores | 43.0 | 281 |

A's phases were milder. There a whole run without syncs had 50.6 ms with 0.7 cores stolen, against 83 with 1.5. So even no sync misses the target.

## The bytes

| Variant | Machine, stolen cores | Rate | p99 ms | Slow phase |
|---|---|--:|--:|---|
| Logs of 3.7 GB, by a checkpoint every 9.5 MB; about 2 us more | B, 0.35 | 400,000 | 362 | Seconds 42 to 55 |
| Each log overwrites 512 KiB, which bounds any denser or shorter log | B, 0.04 | 500,000 | 82 | From second 34 |
| Logs never reuse a block | D, 0.02 | 400,000 | 308; the default had 149 | From second 47; 52 |
| **Each value once:** the same with the tables in memory | C, 0.01; D, 0.35 | 400,000 | 46.5; 50.1 | None |
| The same | D, 0.02 | 500,000 | 117 | Seconds 28 to 47 |
| Logs of 512 KiB and tables in memory, with real syncs; 45 s, a third of it without syncs | B, 0.01 | 500,000 | 41.9 | None |
| The same, 30 s, all with syncs | C, 0.07 | 500,000 | 44.5 | None |

The last rows show that the rest of the system meets both targets on a quiet machine. Writing each value once is the only variant that came near. But it wrote no tables at all, while keys and counters would still need some,
and its 15 GB of distinct blocks are as many as today's. It did not run on B, whose threshold was lowest. It also needs a second kind of file for erasure and state transfers.

## The run queues

At 500,000 on C without slow phases, 11 to 13 seconds each, with 0.5 cores stolen:

| Variant | Median second's p99, ms | Busy cores |
|---|--:|--:|
| Default | 47.7 | 23.4 |
| Epochs of 9 ms with one write; with two | 47.1; 48.4 | 22.9; 23.8 |
| 7.5 ms with one write; with two | 48.1; 53.2 | 23.8; 24.6 |
| Checkpoints in `SCHED_IDLE` | 46.5 | 24.0 |
| That, `SCHED_BATCH` and 9 ms with one write | 46.1 | 22.9 |

None gained more than 2 ms. But most runs synced up to 40% more often in their first 20 s, which was [a bug](bugs/follower-report-divided-relay-group.md).

## Wrong guesses

- I expected overwrites of blocks under writeback to stall. Logs that never overwrite did no better.
- I took the additional syncs for an eager lazy follower, and then for relays with different load signals. Counting the epochs of each relay showed the cause.
