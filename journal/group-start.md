# The start of all replicas

## Problem

After all hosts lose power, a node needs about 1.5 core-seconds. With a core for each leader, the full rate could return 2 s after the start. It took 7 to 20 s.

The measurements use 12 shards, 9.5M rows and 105,000 purchases a second, on six emulated servers of 2 pinned cores each. That load keeps them 75 to 80% busy. All nodes are down for 2 s, and lose their page cache.

## Where the time went

One run without a slow server, with a status of every node each 250 ms, and a system-wide profile. Times are from the start of the processes.

| Phase | Half of the shards | 90% | Last |
|---|--:|--:|--:|
| A leader is elected | 1.0 s | 1.3 s | 1.3 s |
| It has replayed its log, and serves | 1.8 s | 3.3 s | 3.3 s |
| It has loaded its caches | 3.0 s | 7.3 s | 7.8 s |

The cores were 86 to 99% busy throughout. Of the 60 core-seconds from 0.5 s before the start, applying entries took 11.7, the warm-ups 8.2 (bucket splits 1.8), and clearing new pages 8.2. Four causes made the tail:

1. **Elections are accidental.** The preferred replica may open its files later, or have lost an unsynced entry. One server had four leaders on its two cores, and they were the last.
2. **A leader's warm-up was paced** until its first lookup, so it began to serve with half of its rows. A purchase then costs two lookups of about 45 us, against 0.7 us for a row of the scan.
3. **An iteration of the event loop cached at most 16,384 rows.** Lookups made the iterations last 150 ms and more, so the warm-up slowed down exactly when it was needed.
4. **Followers replayed meanwhile.** They had used 12 core-seconds after 3 s, when the leaders had used 16.

The limits of admission were not a cause: they were at 1,400 to 5,000 as soon as a leader was warm.

## Design

| Change | Rule |
|---|---|
| Early return | A cold leader with more than half of its replay left transfers to the preferred replica at once, if that is cold too. It has no request to finish. |
| Urgent warm-up | A leader's scan never pauses. An iteration applies 256 KiB and caches 8 pages, so both end together. Once lookups wait, it caches up to 64. |
| Deferred replay | A follower applies no backlog while its leader is cold, and then while its host has at most 10% idle time, for up to 5 s. Commits need only its log. |
| A successor | A leader that would leave for its latency, but has no prepared follower, ends the pacing of one. |
| A starved replay | A replay that gets less than half a core is such a reason for 5 s, unless the hosts of both followers are exhausted. |

A returning zone meets warm leaders, so only the successor applies to it, and only under a leader that is an outlier. The two new flags of the header need no new protocol: an earlier build ignores them, and behaves as before.

## Results

Each row is one run with the verdict `pass`, and at most 3.4% steal time. *Full rate* is the end of the last second below 90% of the load, counted from the start.
Purchases that arrive before a shard serves are refused as `unreachable` in every run, usually 200,000 to 380,000.

| Case | Purchases/s | Full rate before | Refused as `overloaded` | Full rate after | Refused as `overloaded` |
|---|--:|--:|--:|--:|--:|
| No slow server | 105,000 | 7 s | 321,534 | 2 s, 2 s | 0, 0 |
| The same, after 32 s of sales instead of 9 | 105,000 | | | 3 s | 8,847 |
| No slow server | 85,000 | 3 s | 4,088 | 3 s | **77,426** |
| One server at 40%, from 0.6 s after the start | 85,000 | 3 s | 80,881 | 2 s | 0 |
| The same from 1.2 s | 105,000 | 20 s | 568,788 | 2 s, 4 s | 25,149, 109,960 |

- In the run with 77,426 refusals, all leaders served after 1.7 s and refused almost nothing, but the connected client sent hardly any request for another second, and then refused by itself. Its generator lagged by 640 ms, and the client [had forgotten the shards' rate](bugs/client-refused-after-a-power-loss.md).
- A server that becomes slow late in its leaders' replay is not recognized as starved. Its warm leaders then leave only after 5 to 9 s, once the backlog has drained and they are outliers again. The last row precedes the second change below.
- Two runs with 14 and 22% steal time had the full rate only after 9 and 12 s. They had the first version below.
- A zone's return at 105,000 a second refused nothing, and had a p99 of at most 148 ms afterwards.

The changes were not measured one by one, except these:

| Version | Effect |
|---|---|
| 64 pages in every iteration | The warm-up displaced the replay, and iterations took 300 ms. Early returns came after up to 1.3 s, when the wrong replica had loaded its caches. |
| No rule for a starved replay | The other leaders' backlog explained any jitter, so the first successor was requested after 6.7 s instead of 2.2 to 2.6. |
| A successor needed half of the leader's scheduling delay | Its own replay had just raised that. One leader stayed 4 s longer, and 33,151 were refused instead of 0. |

**Cost.** Followers are ready later under load: in one run, 22 of 24 after 20 s. Their logs are complete meanwhile, and one that is elected replays at full speed.

**Not built.** Releasing the followers of any leader that is cold for 2 s would triple the work of a cluster whose leaders are all slow, and would not help a warm one.

## What remains

A leader now needs 1.0 to 1.2 core-seconds, or 1.8 after longer sales, and the cores are 95% busy with that work. Opening takes about 0.25, the replay 0.4 and the warm-up 0.55.

- Bucket splits are about 0.1. A cache of the right size from the start needs a row count in the checkpoint.
- The scan reads the orders of the last five minutes before the wallets, so it grows with the sale. Five minutes were not measured.
- A shorter replay needs more checkpoints, which cost disk writes.
