# Reads that keep a cluster collapsed after a surge

## Problem

A surge of 5 s passed by itself, and so did 14,000 exact reads a second of the route counters beside a few dozen read-then-write purchases of hot rows. Together they halved the goodput, and purchases of cold rows
were refused for 9 to 17 s after the surge. Counters in a throwaway build showed four loops. Each makes purchases wait, and a purchase that waits costs several times the CPU time of one in a [group](grouped-prepares.md).

| Loop | Evidence, on 16 shards at a third of the rates |
|---|---|
| A slow barrier fails, so reads lock the routes, so writers wait, so barrier reads time out | In the surge a barrier took 230 to 365 ms instead of 35. Within a second 2,000 reads a second took locks, and each stopped its route for 1.2 s. That continued until the load ended. |
| A read that is nearly out of time shortens its whole group | Barriers timed out after a mean of 130 ms, when they needed 150. Those failures suspended barriers for all reads. |
| A deferred decision counted as a lock waiter on all of its keys | Continuous barriers defer most purchases. So the concurrency limit counted few of them, and from 1,024 every purchase of a route was queued as contended. |
| [Read groups](read-groups.md) queue behind each other | Groups come every 400 ms at most, and a pause took longer. The oldest fetch never moves, so readers and additions alternated in age order, 1 to 2 s behind. |

## Changes

- **A read of busy shards takes no locks.** The client counts the arm requests that take 10 ms longer than the fastest. While most do, failed barriers are repeated. After 2 s without any success it is an outage, and reads take locks as before.
- **A group's reads have similar timeouts,** and a failure does not count if another barrier has succeeded since.
- **A decision that a read defers stays in the concurrency limit.** Only a barrier on all keys can defer it for long.
- **No group waits behind a backlog.** A first fetch moves to a later group if it stops 256 additions, and others that are 200 ms older wait for its rows or have passed it. That group is at a multiple of 1.6 s. The fetch moves only if its leader queues transactions, and [not because of this fetch alone](bugs/distant-additions-moved-a-lone-reader.md).

## What each gained

12 shards on six shared cores, a sixth of the steady rates, and a surge of 77,000 a second, which is at the capacity. One run each, with at most 0.12 cores stolen. Other programs used two of the cores at times, so only large differences count.

| Streams beside the surge | Build | Refused: surge; bystanders |
|---|---|---|
| No reads | Before | 0; 0 |
| Exact reads | No locks, similar timeouts | 109,541; 6,898 |
| | That, and deferrals in the limit | 3,642; 270 |
| Read-then-write purchases | Before | 110,952; 6,362 |
| | The first two options below | 36,971; 2,267 |
| Both, while the cores were shared | Before, two runs | 274,291 and 298,571; 22,293 and 26,293. No recovery in the 9 s after the surge. |
| | The first three changes and those options, two runs | 218,570 and 191,948; 15,204 and 12,655. Normal once the refused callers' retries had ended. |

The last change was measured in simulated time, with 17, 15 and 20 ms of delay for the surge. Cells are the refused surge purchases.

| Stopped additions; lag | 20 readers a second | 50 | 20, at the longest delay |
|---|--:|--:|--:|
| No rule | 18,949 | 2,718 | 21,934 |
| 256; 400 ms | 0 | 0 | 6,758 |
| 64; 400 ms | 62 | 0 | 3,539 |
| 64; 200 ms | 0 | 0 | 0 |
| 256; 200 ms | 0 | 0 | 0 |
| That, and no fetch moves twice | 6,656 | 0 | 8,106 |
| That, unless its leader queues transactions | 0 | 0 | 2,578 |

Without a bound on the moves, the independent test starved a lone reader beside a coordinator that was 250 ms away. Under overload the readers still pay: 24, 68 and 25 of them timed out, instead of 11, 23 and 12.

## Options that failed

| Option | Result |
|---|---|
| A purchase does not age in a queue, so that no backlog passes a waiting reader | Alone it helped in the simulator: the purchases' p99 fell from 1,250 to 750 ms. Real nodes still collapsed. Beside the next option, it refused more purchases in two of five simulated loads, fewer in one, and none in two. Removed. |
| A fetch that has stopped additions for 600 ms moves, and closes its leader to groups for 400 ms | It ended the collapse. But the independent test found that one overloaded row starved the leader's other rows, and that a lone reader starved once commits took 600 ms. |
| Take locks once the barriers have failed for 32 times the mean queueing of an arm request | The mean dips with every quick burst, and a few reads with locks are enough. |
| A leader refuses read locks while it queues transactions | The first pause empties that queue, so the next group was admitted. |
| A longer interval between groups | Not built. With a standing queue of readers, purchases would wait for the whole interval. |

## Wrong guesses

- **One hot leader was saturated.** The busiest used 0.4 cores. All messages were slow, because waiting purchases had saturated the machine.
- **The locks of exact reads were the only cause.** Without them the collapse ended 4 s after the surge, and all exact reads timed out for 10 s.

## At full size

[Performance](../docs/performance.md) has the runs on 144 nodes, and [six servers](six-servers.md#a-surge-beside-exact-reads) those on separate machines.

While their host stole 9 and 13 of 32 cores, two runs of the first version had the verdict `fail`. [The generator's own lag](bugs/generator-lag-failed-resolution.md) reproduces that.
