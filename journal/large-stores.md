# Stores with years of orders

## Problem

A billion orders are 20M on each of 48 shards, and nothing had run near that size. The targets: purchases within 15% of an empty store's, a restart that serves within 5 s, and an empty disk that is current within 2 minutes under load.

`dataset.past_orders` commits such orders before a run, and `clients.random_ids` makes all IDs UUIDv4. `BenchmarkLargeStore` builds one store directly. The shards here have the settings of one of 48 on a machine with 32 cores and 125 GiB:
`memory_bytes` of 540 MB, `catch_up_bytes_per_second` of 1.9 MB, and 8,333 purchases a second. Unless a figure says otherwise, it is one run on a busy machine.

## Key filters

The filters had every key. So a warm-up read the whole store, and from 19M outcomes a growing share of new IDs went to the disk.

| Option | Result |
|---|---|
| Storing the filters | They would still grow with the store. |
| Generations of a filter for UUIDv7, dropped by age | Each write must find the UUID in its key, and one client with a clock that is ahead spoils the bound. Not built. |
| Learning the gaps between stored keys from lookups | Followers make no lookups, so a new leader would know none. Not built. |
| **A scan that skips runs of old UUIDv7 keys,** for the warm-up and again whenever a filter is full | Kept. A skipped range is answered by the tables, so the clock affects only the cost. The write path is unchanged. |

With 20M orders, a leader was warm 1.9 s after the restart of its whole shard, instead of 18.3 s. It served after 0.6 s in both cases. Counters under old UUIDv7 keys are not skipped while the cache has room.
With random IDs nothing can be skipped. A refresh then gives up at half of the filter's capacity, and is not repeated until eight times that many writes.

`BenchmarkLargeStore` on one replica. The runs had different lengths and neighbours, so the CPU times are rough.

| IDs | Past orders | Purchases | CPU us | New IDs that reach the disk | Old outcome, us | Open; warm, s |
|---|--:|--:|--:|--:|--:|---|
| UUIDv7 | 1,000 | 4M | 4.4 | 0.04% | | 0.01; 0.1 |
| UUIDv7 | 20M | 8M | 4.0 | 0.06% | 50 | 0.01; 0.1 |
| UUIDv7 | 60M | 30M | 5.6 | 0.1% | 78 | 0.02; 0.1 |
| Random | 1,000 | 4M | 5.4 | 0.04% | | 0.01; 0.1 |
| Random | 20M | 10M | 14.8 | 0.7% | 167 | 0.01; 18 |
| Random | 60M | 4M | 54.7 | 39% | 118 | 0.02; 65 |

With 60M random IDs the last segment of the outcome filter had 3 bits for each key, while the row cache used a seventh of its share. The warm-up also read all orders before the counters that follow them.

| Option | Result |
|---|---|
| One segment for a large store | By calculation 5.7 bits a key, and still more than a tenth of the IDs on the disk. Not built. |
| A larger fixed share | It would take memory from stores with UUIDv7 and many counters, the usual case. |
| **The memory of the cache's last doubling goes to whichever needs it first** | Kept. The filter claims it only if omitting old IDs has not sufficed, and keeps it until the next start. |
| **A warm-up skips a run of UUID keys that would fill half of the other filter** | Kept. Purchases never read their new order. A lookup of an absent key in such a run now reads the tables. |

Together, at 60M and 4M purchases: 5.9 us instead of 54.7, 0.29% of new IDs on the disk instead of 39%, warm after 27 s instead of 65, and 397 MiB. The first change gives the share of IDs, and the second the time.
That run postpones most of its compactions.

## Purchases beside an empty store's

Four clusters of two shards ran together on 32 otherwise idle cores, with a round trip of 1 ms: empty or with 20M orders on each shard, and with each kind of ID. The rates followed each other, for 30, 25 and 8 s.
The last offered 150,000 purchases a second to each shard, one cluster at a time. The large stores also answered 200 retries and 200 reads of old orders a second. One run, with no stolen cores.

| Store | p50 / p99 ms at 8,333 a shard | At 25,000 | Committed a second, overloaded | The nodes' CPU us |
|---|---|---|--:|--:|
| UUIDv7, empty | 11.7 / 18.7 | 14.5 / 28.6 | 156,000 | 34 |
| UUIDv7, 20M | 11.9 / 19.3 | 15.7 / 30.9 | 173,000 | 38 |
| Random, empty | 11.9 / 19.1 | 14.3 / 28.9 | 180,000 | 32 |
| Random, 20M | 12.1 / 19.7 | 16.0 / 32.3 | 152,000 | 76 |

The p99 is within 15%. The two empty stores differ by that much in their highest rate, so that column shows no more than this. But random IDs take more than twice the CPU time, part of it for the compactions that the load had left.
A machine without spare cores would lose rate accordingly.

Only the empty stores' verdict was `pass`. The other two were `inconclusive`, and the reason was not printed. *Inferred:* the digests of 45M rows exceeded the tester's minute. A digest is limited to half a core, and one of 3.2M rows took 8.8 s
on a busy machine, so a minute covers about 10M orders. That timeout now grows with the past orders.

`scripts/measure-large-stores` repeats the comparison. Its first version loaded the clusters, and then started all four runs together. That gave no figures: a run on a used cluster first scans every row, which delays the large stores' streams,
and it was stopped after nine minutes. Loading 20M orders on each shard had taken 188 s with UUIDv7 and 194 s with random IDs.

One run of the present script, at 5ae57cce, had four verdicts `pass` and at most 0.01 stolen cores. Its tester took the digests during the final scan, which the committed one does not.
The empty stores ran beside the large ones' final reads, with 12 busy cores instead of 6, which favours the large ones.

| IDs | p99 ms at 8,333 a shard, empty; 20M | At 25,000 | Thousands a second in three surges | The nodes' CPU us |
|---|---|---|---|---|
| UUIDv7 | 33; 38 | 34; 29 | 122, 139, 132; 145, 149, 126 | 30; 33 |
| Random | 34; 35 | 34; 28 | 131, 150, 137; 139, 130, 122 | 30; 111 |

## Memory

Anonymous resident memory of a leader, while one shard committed 36M orders with UUIDv7 IDs:

| Orders, millions | 1.9 | 9.9 | 15.8 | 19.0 | 20.5 | 27.7 | 32.0 | 36.0 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| MiB | 326 | 367 | 407 | 415 | 380 | 430 | 430 | 434 |

The steps are the filters' segments, which reach their bound at 16M and are replaced at 20M. From 28M it rises by 0.5 bytes an order. *Inferred:* those are Pebble's metadata and the indexes of open tables.

With a quarter of that budget, 135 MB, 28M orders fill every bound as 112M would. The same measure of one node, at full speed on a busy machine:

| Orders, millions | 1.5 | 5 | 11 | 17 | 22 | 28 |
|---|--:|--:|--:|--:|--:|--:|
| UUIDv7, MiB | 166 | 184 | 209 | 223 | 225 | 232 |
| Random IDs, MiB | 201 | 242 | 290 | 295 | 305 | 302 |

In a heap profile at 18M, the last part to grow was Pebble's block cache, which counts twice because it is in the collected heap. The indexes of open tables had 1 MB. With random IDs, 0.9% of new ones reached the disk at the end.
That load of 76,000 orders a second outran the compactions. The replicas then stopped at 48 sublevels for seconds at a time, and leadership moved among them.

## State transfers

A follower of a busy leader took rows at the [pace of a catch-up](catch-up.md): 76 MB of tables in 40 s, of 2,060. The pace ends only once the entries since the transfer's start have 256 MiB.

| Option | Result |
|---|---|
| A higher fixed rate | The return of a zone with small stores would take the buyers' CPU time again. |
| Copying the files | Half the bytes and little CPU time. But Pebble ingests only tables without sequence numbers, so it needs a second way to replace a store. Not built. |
| **A rate that grows with the bytes received,** up to 128 MiB/s, and falls while CPU time is short | Kept. It exceeds the usual pace only after 8 s of that. |

An emptied replica with 20M orders then installed its state after 62 s, was current after 69 s and warm after 81 s, for 52 s of CPU time. Three times that would take about 135 s at the highest rate, by calculation.
A whole zone of such replicas cannot share one disk in that time: its tables have 100 GB.

A killed follower was ready after 8.5 s under load, whatever the store's size. With [a faster lone start](catch-up.md#a-lone-start) and 20M random IDs, it was ready after 4.5 s, and an emptied one after 100 s.

## Random IDs

Each checkpoint then spans all orders and outcomes, so compactions rewrite them. Pebble has only leveled compaction, and the one lever is the number of checkpoints that it merges at once.
`BenchmarkLargeStore`, 20M orders and then 10M purchases at full speed, on one replica. With UUIDv7 a purchase takes 4.0 us and 1.5 bytes of compactions.

| Compaction starts, is unpaced, stops checkpoints at sublevel | Compacted bytes a purchase | CPU us | Lookup of an old outcome, us |
|---|--:|--:|--:|
| 9 to 14, 24, 32 (before) | 270 | 14.8 | 167 |
| 9 to 14, 56, 64 | 166 | 14.2 | 216 |
| 28 to 36, 56, 64 | 143 | 13.5 | 264 |

With larger checkpoints, a base level of 512 MiB instead of 256 wrote 42% more. So no setting brings a sustained full load within 15%. But a peak lasts minutes, so compactions now wait for its end: they write at 0.25 MB/s while
checkpoints follow each other closely, and are unpaced from 40 sublevels. I stopped at 48, because a compaction has a descriptor for each, and a store may have only 64. One shard for 300 s from an empty store, all four at the same time:

| | Compacted bytes a purchase, three replicas | The nodes' CPU us |
|---|---|---|
| UUIDv7, before and after | 38, 43 | 74.0, 73.7 |
| Random IDs, before and after | 280, 99 | 80.2, 74.8 |

That postpones the work, and does not remove it. Compactions also pause on a saturated disk now, as checkpoints do. That was not measured by itself.

## Stalls under a sustained overload

With random IDs, replicas stopped for seconds. `BenchmarkLargeStore` with 10M past orders and 12M purchases shows why, once each checkpoint and compaction is logged. A checkpoint adds a sublevel about once a second, and waits at 48.
The count falls only when a whole compaction of level 0 ends, which takes about 20 s for 30 sublevels, and those of lower levels hold the only slot in between. Compactions paused until 40 sublevels, so they had about 9 s.

| One run each, on a busy machine | Waits of a checkpoint, s | Purchases/s | Compacted bytes a purchase |
|---|---|--:|--:|
| Unpaced from 40 sublevels | 6.3, 8.4, 13.7, 28.6 | 59,000 | 242 |
| **Unpaced from 90 s before the limit, at the current interval of checkpoints** | 7.3, 10.7 | 68,000 | 293 |

Nothing changes while checkpoints are more than 10 s apart, as at a shard's share of 400,000 purchases a second. The remaining waits are those of a load above what one thread can compact, which is seven times that share.
To turn them into refusals, admission would have to follow the sublevel count. A wait that grows with that count would only divide one stall into many of about a second, because a replica takes writes at full speed until its buffer is full. The [write limit](write-limit.md) now does the first, and has replaced the 90 s.

## What is missing at 60M

Purchases, duplicate checks, old lookups, memory and a restart were measured on one replica, [above](#key-filters). A state transfer, a backup and a restore were measured only at 20M.
A cluster that was loading 60M for them stopped at about 35M, with a minute of refusals, when other work had saturated the machine's disk. Its leader's memory was 437 MiB at about 14M orders, 409 at 18M and 472 at the end.

## Current behaviour in brief

While a replica installs a state transfer, it ignores its peers, and only tells the leader that it is alive. Under load, a large transfer accelerates to 128 MiB/s.
