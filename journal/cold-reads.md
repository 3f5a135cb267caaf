# Cold reads

## Problem

Workers already read the rows that memory lacks, but a lookup read a block of every uncompacted checkpoint. With `cold-rows.yaml` at
10,000/s and 16 MiB, 3,800 cold purchases a second committed, lookups took 72% of the leader's CPU, and a quarter of the purchases of
cached rows were refused. 800296e committed 800 a second, changed leaders, and failed the verdict.

All figures are from a 32-vCPU machine that other work shared, at a load average of 20 to 160.

## The cost of a lookup

`BenchmarkColdGet -cpu 4`: 4M counters under 8 checkpoints, with 16 MiB. Single runs, and each row adds to the one above. The cold
column evicts the tables' pages every 10 ms, and its CPU time includes that.

| change | page cache warm: lookups/s, CPU us | cold: lookups/s, KiB read each |
|---|---|---|
| start | 15,000, 190 | 3,300, 44.6 |
| Bloom filters in checkpoints, and 14% instead of 10% for the block cache | 68,000, 53 | 18,700, 9.1 |
| 4 KiB blocks instead of 8 | 70,000, 51 | 22,800, 6.8 |
| 64 workers instead of 16 (not kept) | 79,000, 50 | 20,000, 6.8 |

The disk does 7,000 direct 4 KiB reads a second with one reader, 54,000 with 16 and 55,000 with 64. The kept variant reads 1.7 pages a
lookup, or 39,000 a second: 72% of that roofline.

Only checkpoints have filters, and only in a store that exceeds its memory, so the usual purchase does not pay for them. Pebble reads a
table's filter whole, and that of a compacted table would not stay in a small block cache. What remains is mostly Pebble's cost of opening
an iterator for each of 10 to 24 tables. Compacting without pauses would shorten that; it was not tried.

## Purchases of cached rows

| cause | change |
|---|---|
| 4M counters saturated the one key filter, so new transaction IDs were looked up on disk, behind the cold rows. | Outcome rows have their own filter and workers. |
| Cold rows evicted the oldest row of a bucket, however hot. | SIEVE. It ignores uses of the newest row, because the transaction that loads a row also writes it. |
| Each checkpoint made all queued lookups read again: 870,000 reads for 800,000 lookups at 25,000/s. | The generation is read when the worker starts. |
| Transactions that waited for the disk filled an admission limit for all. | Loads are refused at three quarters of that limit. |
| Rows above 80 bytes were never cached. | Rows of up to 228 bytes are cached once they have been read. |

At 25,000/s offered, the third and fourth changes together raised cold commits from 9,500 to 14,300 a second, and cut the refusals of
cached purchases from 23,259 to 1. The second run also had a smaller set of cached rows.

With a warm page cache at 10,000/s, the cached purchases' p99 was 15 and 32 ms in two runs, and a third had two seconds at 289 and 373 ms.
With a cold page cache it was 355 to 1,295 ms in six runs, at a p50 of 7 to 9 ms, and the target was 50 ms.

I suspected reads that delay log syncs, and lookups that cached purchases still need. Neither mattered: per-second figures put the whole
tail in the first seconds of the cold stream, and it had two causes.

| cause | evidence | change |
|---|---|---|
| 16 workers shared two processors with the event loop. The runtime polls the network only on an idle processor, or else every 10 ms, and the scaler needed two seconds. | At 10,000/s, p99 was 291 and 151 ms in the seconds with 2 and 4 processors, and 10 to 26 ms with 10. A sync took 3.8 ms instead of 0.8. | Workers reserve their processors when a read begins. |
| Cold commits filled the client's window, which grows by a quarter for each round of answers. Cached ones waited in the client for as long as the disk's queue. | With `GOMAXPROCS=18` from the start, at 25,000/s, the first second still had 250 ms, and the others 17 to 84. | The leader sends `CodeLoading`, and the commit leaves the window. |

| option | why not |
|---|---|
| A fixed share of the host's cores for each node | 144 nodes would still get two. The reservation is limited to four times a leader's share for the same reason. |
| A lower priority for the workers' threads | A garbage collection must stop them, so the event loop would wait for a starved thread. Not tried. |
| A disk queue shorter than the client's window | It refuses a burst that the disk could serve in time. |
| Faster growth of the window after a cold answer | The cached purchases still wait while it grows. |

With both changes, `BenchmarkColdGet -cpu 18` makes 29,400 lookups a second at 1.67 pages each, or 83% of the 59,300 direct reads of the same run.
At twice the disk's rate the cached p99 was 45, 30 and 89 ms. In a profile with tracing on, the event loop was then about 80% busy with requests, refusals and
completions. With 5,000 cached purchases a second instead of 2,000, it was 68 ms.

## Waits of the event loop

`DB.Metrics` waits for the sync of Pebble's manifest, so a status request could stall a node. A goroutine now keeps a copy. A leader also
read snapshot chunks on the loop; a worker does.

## Tombstones

A page visits a bounded number of keys, so a scan over deleted rows was harmless but stayed slow. Scans now count the deleted keys that they
pass, and cause a checkpoint or a compaction of the range once those have cost about 0.1 s. Pebble's own tombstone compactions need table
statistics, which are off.

## Expensive calls, against 800296e

`scripts/measure-interference`, alternating, with the four cases running side by side. Cells have the purchases' p99 in ms in the worst
second of the call. Normal seconds have 6 to 14. Compactions had removed some of the 6M tombstones before the scans.

| case | 800296e | now |
|---|---|---|
| `read` | 154, 185 | 8, 10, 6 |
| `scan` | 442, 88 | 6, 9, 16 |
| `scan8` | 3,965, 590; term 3 in both | 13, 10, 16; term 1 |
| `backup` | 3,867, 133; took 27 and 38 s | 46, 23, 10; took 11, 10 and 13 s |

## The tail at twice the disk's rate

On quiet machines of 8 cores the cached p99 at 25,000/s is still above 50 ms in 10 of 23 runs. The event loop is 70% busy, with a flat profile, and lookups take three more cores.

| Variant, in alternating runs | Runs | Median cached p99 ms | Runs at or below 50 ms | Median cold commits/s |
|---|--:|--:|--:|--:|
| 16 workers (kept) | 17 | 45 | 12 | 12,900 |
| 12 workers | 8 | 47 | 6 | 14,300 |
| 8 workers | 17 | 37 | 16 | 11,200 |
| At most 18 processors instead of 34 | 9 | 49 | 5 | 12,300 |
| `GOGC=500` | 9 | 50 | 5 | 13,000 |

An earlier series of six pairs had favoured `GOGC=500`, 37 against 49 ms. Eight workers probably help because log syncs wait behind fewer reads. At first I kept 16, because half
as many would halve the lookups of a disk with a higher latency.

The count is now 8 while the mean lookup takes less than 1 ms, and otherwise 16. That cannot oscillate upwards on this disk, where a lookup takes about 0.6 ms with 16 workers.
A count that follows the log's sync latency, or the gradient of the lookups' latency, would need a baseline, which changes with the share of page cache hits. Neither was tried.

| On 8 cores of a shared machine, with compactions that [follow the lookups](storage.md#latency-grew-during-a-long-sale) | Cached p99 ms | Cold commits/s |
|---|---|---|
| 16 workers | 31, 44 | 17,500, 15,200 |
| 8 or 16 (kept) | 23, 26, 24 | 12,600, 12,800, 13,600 |

## Pauses that outlasted a small buffer

With compressed tables and longer pauses of checkpoints, `cold-rows` had a p99 of 44 ms instead of format 4's 15, and its leaders moved with `full_store`. We suspected the compactions' pace and the decoding of blocks.
But a checkpoint of counters now had only three chunks, each followed by up to 400 ms, while the next buffer of 2 MB filled sooner. Each tenth of the checkpoint that becomes due now ends the current pause.

| One run of 20 s each, on a busy machine | Load, s | p99 ms: cached, cold | The leader's CPU us |
|---|--:|---|--:|
| Format 4 | 18.4 | 19, 24 | 167 |
| Before | 28.8 | 40, 157 | 232 |
| After | 8.8 | 18, 24 | 244 |

The CPU time is the price of [the columns](table-compression.md), of which a cold lookup decodes a whole block.
