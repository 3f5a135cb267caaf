# Figures of earlier commits

`docs/performance.md` and `docs/scale-out.md` have the figures of one commit. These were not measured again there, and so only indicate what to expect.

Those of the first three sections are of bfeb19c or a close predecessor. The last nine sections name their commits. The others are of 242fc60, whose orders had padding that compresses, and most ran on shared machines.
`git show 242fc60:docs/performance.md` has each run and command.

## The API

The crush through gateways, with the injected round trip on both hops and the tester's own client. These are single runs, in which every purchase committed.

| `--protocol` | Purchases/s | p50 ms | p99 ms | CPU us in the gateway |
|---|--:|--:|--:|--:|
| `grpc-stream` | 250,000 | 24 | 34 | 10 |
| `grpc`, one call each, 20 s | 40,000 | 21 | 29 | 153 |
| `http`, one call each | 40,000 | 20 | 43 | 157 |

One gateway serves 5,000 streams of one purchase a second at a p99 of 19 to 41 ms (nine runs of `go test ./internal/node/server -run '^$' -bench ManyStreams -benchtime 15x`, without a checker).

## Node.js and Python clients

One process sends purchases in a closed loop to 4 shards, without TLS, injected delay or a checker. Each is limited by its own CPU time, so add processes for a higher rate.

| Client | Concurrent calls | Commits/s | p99 ms |
|---|--:|---|---|
| Node.js 20 | 1,000 | 50,600, 62,700, 54,800 | 35, 31, 33 |
| A generated `grpc-js` client with `CommitStream`, on a shared machine | | 63,300, 51,100, 48,600 | 31, 39, 43 |
| Python 3.11, asyncio | 1,000 | 19,600, 25,200, 24,300 | 91, 76, 67 |
| Python 3.11, threads | 200 | 6,200, 7,300, 4,100 | 50, 44, 84 |

```sh
node clients/node/dist/test/benchmark.js http://127.0.0.1:7400 1000 8            # after npm ci && npm run build
python clients/python/tests/benchmark.py asyncio http://127.0.0.1:7400 1000 8    # or: threads URL 200 5
```

`scripts/measure-grpc-js` runs the generated client.

## Holds, cold rows and recovery

| `puckett run` | Result |
|---|---|
| `checkout-crush --rate-scale 4 --duration 30s` | 160,000 holds a second and their confirmations, at a p99 of 34 and 38 ms, and 291 ms with 3.8 cores stolen |
| `expiry-backlog --shards 4`, 24 cores | 4M holds expire in 61 s, without an election or a refusal. The purchases' p99 rises from 15-21 ms to 28, and to 58 in the worst second. |
| `crush --rate-scale 6.25 --duration 15s` | p99 51, 30, 91 ms; with `--feed-consumers 1` 78, 33, 36 at a lag of 0.2 s; with `--follow-backup` 42, 41, 41 at 1.3 s. The host stole about two cores in the first two runs. |
| `overload-sweep`, only its surges of two and ten times the peak | On 24 cores, 371,000 and 349,000 commit a second. On 32, 573,000 and 459,000 did, but that run is `inconclusive`: the generator fell 1.6 s behind. |
| `cold-rows --shards 1`, with data ten times the memory, 8 cores | Cached purchases have a p99 of 23, 26, 24 ms beside 25,000 cold ones a second, of which half commit. |
| `stranded-locks`, shared machine | All of the hot row's reachable purchases commit during the partition, at a p99 of 28 ms. |

One run of `expiry-backlog` at 57c6e31 was worse: a p99 of 101 ms, and 184 in its worst second. A build and tests shared its machine, so it needs to be repeated.

The row of cold data runs under `scripts/evict-page-cache DIR`, with `--tune memory_bytes=16777216 --duration 15s --data-directory DIR`.

A destroyed cluster with 38M rows and 23M purchases in its continuous backup [sells again](../docs/backup.md) after 26, 30 and 31 s, on 24 cores and with the backup in the page cache.

## Concurrency modes and overload

| Concurrency modes: 2,000 read-then-write purchases a second | Overload |
|---|---|
| ![Commits a second and attempts for the three concurrency modes](images/contention.svg) | ![Commits a second against the offered rate, on 4, 8 and 32 cores](images/overload.svg) |

## Heavy clients

Beside a client with unread responses, stalled uploads, idle connections or transactions of 2 MiB, the p99 of other purchases rose from 3-12 ms to at most 21 ms, and to 159 ms in the worst first second
(`go test ./internal/node/server -run '^$' -bench HeavyClient -benchtime 1x`).

## Cost of a call

`CommitAsync` takes 22 us of the calling process at 40,000 purchases a second, and 7 to 9 us at 150,000.

## Import, export and backup

38M counters take 21 s to import and 11 s to export. A backup takes 13 s during 40,000 purchases a second, and raises their p99 from 32 to 55 ms.

## Restart and disk growth

A rolling restart of 144 nodes under 40,000 purchases a second took 17 s, failed no purchase, and kept the p99 at 68 ms. A million purchases added about 250 MiB over the three replicas. Orders that do not compress take more.

## Storage

On one of 48 shards, a purchase takes 7 to 9 us on all three replicas, and a full scan reads about 3M rows a second (`go test ./internal/disk/storage -run '^$' -bench 'Purchase|Read'`).

## Tester

Recording a purchase takes 230 ns and 130 bytes. Checking 30M takes 19 to 29 s and 12 GiB.

## Peers

For comparison, peers with three synced replicas and one shard reached these rates at a p99 of 50 ms. They were measured with the first release, in closed loops of 10 s without injected delay. Their driver is not in this repository.

| Peer | Purchases/s |
|---|--:|
| Valkey, the client merging 300 purchases into one script | 107,520 |
| PostgreSQL, the client merging 700 purchases into one transaction | 68,740 |
| PostgreSQL, one transaction for each purchase, pipelined | 29,101 |

## Separate machines

48 servers committed 2,000,000 purchases a second at a p99 of 170 ms.

## A slow machine

When signals let one of twelve servers run for 3 ms of every 10, its leaders [moved](../docs/operations.md#slow-or-saturated-machines) within two seconds, whose p99 was up to 577 ms.

## Growing and shrinking

At 100,000 purchases/s, six servers [grew to 12](../docs/operations.md#add-or-remove-machines) in 25 to 32 s and shrank again in 42 to 48 s. No purchase was refused, and the worst second had a p99 of 356 ms.

## Default settings

`crush` with [the same method](../docs/performance.md#method), of commit d643858. In a run with an asterisk, the host stole 0.25 to 0.85 cores.

| Offered/s | S | p50 ms | p99 ms | 540ed0f: p50 | 540ed0f: p99 |
|--:|--:|---|---|---|---|
| 40,000 | 1 | 25, 25, 24 | 33, 33, 33 | 20, 18, 18 | 37\*, 24, 24 |
| 250,000 | 6.25 | 32, 29, 29 | 50\*, 41, 42 | 22, 21, 21 | 39\*, 32, 31 |
| 400,000 | 10 | 35, 36, 37 | 60, 89, 92 | 25, 28, 24 | 43, 55\*, 43 |

Three runs of the later ec004fc at 400,000 had 152, 84 and 93 ms. They alternated with d240d7d, which had 93 and 240 ms, and refused 5.5% in a run with 2.1 stolen cores.

## Expiries and audits at 57c6e31

| `puckett run` | Result |
|---|---|
| `mass-expiry` | 1M holds with one deadline begin to expire within 2.0 s. The purchases' p99 rises from 25 to 43 ms. |
| `audit` | 38M rows balance after 22 s, beside 250,000 purchases a second at a p99 of 31 ms. |

## Runs of 25 s with groups and epochs

`puckett run crush --rate-scale S --duration 25s` at commit 175fee6, or b161c5f for 500,000, on an otherwise idle machine with 32 cores and 144 nodes. Every run had the verdict `pass`. Those at 40,000 lasted 10 s.

| Offered/s | S | Stolen cores | p50 ms | p99 ms | Nodes' CPU us a purchase |
|--:|--:|---|---|---|---|
| 40,000 | 1 | 0.65, 0.34, 0.01 | 28, 28, 25 | 43, 44, 37 | 292 to 319 |
| 400,000 | 10 | At most 0.03 | 35, 29, 31 | 65, 44, 45 | 53 to 55 |
| 400,000 on the previous release, alternating with those | 10 | At most 0.11 | 60, 34, 32 | 174, 55, 49 | 52 to 57 |
| 500,000 | 12.5 | 4.9, 2.5, 0.9 | 72, 43, 36 | 185, 78, 60 | 38 to 41 |

## One round and escrow blocks at 57c6e31

These had what is now the switch `commit_rounds=1`, and [escrow blocks](escrow-blocks.md) in place of groups. Each run had 144 nodes, its full length and the verdict `pass`, unless its row says otherwise. The previous release is 242fc60.

### The crush

38M rows and 60 s, with a 1 ms injected round trip. Half of all writes land on 0.01% of the keys, and a purchase spans about four shards.

| Offered/s | Stolen cores | p50 ms | p99 ms | Refused | Busy cores |
|--:|---|---|---|---|---|
| 40,000 | At most 0.05 | 18 | 25, 23, 25 | 0 | 8.5, 7.5, 8.4 |
| 250,000 | 0.01 | 21 | 30 | 0 | 17.5 |
| 400,000 | 0.03, 0.06 | 27, 26 | 58, 60 | 0 | 24 |
| 400,000 | 1.5, 1.9, 3.2 | 37, 39, 46 | 96, 74, 121 | 0 | 23 to 24 |
| 400,000, `inconclusive` because the generator lagged | 4.6 | 79 | 2,740 | 50,000 | 22 |
| 400,000 on the previous release, alternating with those six | 0 to 3 | 33 to 186 | 1,407, 2,132, and four timeouts | 15,000 to 1,853,000 | 22 to 24 |
| 500,000 | 0.12 | 64 | 1,047 | 18,000, and 8 leaders changed | 25 |

At 400,000 a second without steal time, a second's p99 is 31 to 48 ms for about 40 s. A purchase costs 59 us of CPU time, of which 34 are the leaders' and 8 the generator's.
On its three replicas together it logs 585 bytes, and adds about 515 to the tables. The nodes peak at 47 GiB. Loading the rows takes 6 to 8 s.

Valkey 9.1 ran on the same machine with one shard and two synced copies of three, in closed loops of 3.5 s without injected delay. Its driver is not in this repository.

| Valkey | Purchases/s | p99 ms |
|---|---|---|
| The client merges 500 purchases into one script, the best of six settings | 143,400, 146,900, 134,900 | 31, 30, 36 |
| One transaction for each purchase | 47,300, 41,800, 40,200 | 21, 26, 26 |

### Calls through gateways

The crush through gateways, with the injected round trip on both hops and the tester's own client. Every purchase committed.

| `--protocol` | Purchases/s | p50 ms | p99 ms | CPU us in the gateway |
|---|--:|--:|--:|--:|
| `grpc-stream` | 250,000 | 25 | 54 | 11 |
| `http`, one call each | 40,000 | 21 | 45 | 162 |

### A full release

`puckett run full-release --tls --follow-backup --feed-consumers 2` mixes checkouts, expiries, reads and an audit. No call was refused. The host stole 0.35, 1.06 and 0.75 cores.

| | Checkouts | Other purchases | Availability | Exact reads |
|---|---|---|---|---|
| p99 ms | 51, 56, 59 | 40, 44, 47 | 21, 24, 26 | 97, 110, 117 |
| p99 of the worst second | 72, 92, 108 | 55, 54, 61 | 28, 32, 46 | 114, 165, 144 |

The audit took 30 to 32 s. Feeds lagged by 0.3 s, and the backup by 1.3 s. With a zone that loses power and returns (`release-zone-return`), at least 98% of
the other purchases committed in every second after the return. Their p99 was 0.5 s in the second of the failure.

### Other workloads

| `puckett run` | Result |
|---|---|
| `crush --rate-scale 6.25 --feed-consumers 1` | p99 134 ms and a lag of 1.1 s, with 0.6 cores stolen. A purchase logs 1,140 bytes instead of 640. |
| `crush --shards 4 --tune memory_bytes=268435456 --rate-scale 2.02 --duration 600s` | The data outgrows the memory. The median second's p99 is 16 ms in the first minute and 19 in the last, and up to 23 between, when two cores were stolen. |
| `overload-sweep --rate-scale 4`, only its surges of 15 s | Of 780,000 and 4,000,000 offered a second, 665,000 and 613,000 commit, counting those answered after the surge. The rest is refused, except 0.001% that is `unknown`. |
| `crush --shards 334 --rate-scale 1.5 --duration 10s` | 1,002 nodes commit 60,000 a second, at a p50 of 96 and a p99 of 139 ms. Seven leaders changed. |

## The crush at ce8e7e1

The previous release is ac32cf6, whose runs alternated with these.

| Offered/s | Stolen cores | p50 ms | p99 ms | Refused | Nodes' CPU us a purchase |
|--:|---|---|---|---|---|
| 400,000 | 1.0, 0.04 | 32, 28 | 93, 76 | 0 | 49, 52 |
| 400,000, previous release | 0.71 | 82 | 1,059 | 0.08% | 52 |
| 500,000 | 0.23, 0.16, 0.04 | 36, 42, 32 | 99, 307, 96 | 0 | 42, 43, 43 |
| 500,000, previous release | 0.12, 0.04, 0.13 | 141, 214, 132 | 5,000 (the timeout), 5,000, 1,453 | 1.3, 1.3, 0.6% | 45, 44, 44 |

At 250,000 a second, by `scripts/measure-backup`. With an encrypted backup to S3: p99 49 ms and a lag of 1.3 s; with 3 cores stolen, 647 and 1,252 ms, and up to 2.1 s. Without one: 56 and 57 ms with 0.5 stolen, 230 with 5.

## Shapes against ac32cf6

Each cell is the p50/p99 in ms of one run (for `audit`, the median of three) with `--short` and the default settings, with at most 1.3 cores stolen.

| Shape | Calls | Release ac32cf6 | The next release |
|---|---|--:|--:|
| `trunk-routes` | Purchases | 32/46 | 28/42 |
| `uneven-shards` | Purchases | 29/43 | 23/38 |
| `agencies` | Purchases | 31/44 | 26/40 |
| `long-journeys` | Purchases | 98/255 | 35/64 |
| `sell-out` | Purchases | 33/56 | 30/55 |
| `flash-sales` | A burst of 40,000 | 140/200 | 122/194 |
| `release-day` | A burst of 250,000 | 401/703 | 289/477 |
| `checkout-crush` | 160,000 holds a second | 28/41 | 25/41 |
| `browse` | Purchases; exact reads | 26/36; 49/72 | 22/37; 36/66 |
| `distant-zones` | The same | 44/64; 103/199 | 41/60; 81/113 |
| `audit` | Purchases | 29/40 | 27/44 |
| `full-release` | Checkouts | 30/56 | 24/44 |
| `back-office` | Exact reads of hot rows | 73/148 | 63/123 |
| `mixed-modes` | Purchases; `Transact` | 29/80; 39/263 | 24/61; 34/172 |
| `bots-one-row` | Buyers | 31/43 | 25/34 |
| `bots-that-read` | Buyers | 44/191 | 37/147 |
| `abort-storm` | 1,000 rewrites of one row | 731/1,398 | 701/1,367 |
| `storm-failover` | The same, with a failover | 1,067/1,782 | 930/1,651 |
| `zone-failure` | Purchases | 25/389 | 21/142 |
| `cold-rows` | Purchases of uncached rows | 8/17 | 7/15 |
| `failing-bots` | Buyers | 40/68 | 33/41 |
| `mass-expiry` | Purchases | 27/57 | 22/56 |

## A surge with a third of the cores stolen

`surge-beside-exact-reads`, in the order of the runs. In none was the bystanders' p99 below 1 s in seconds 9 to 16.

| Commit | Stolen cores | Generator's lag, s | Verdict | Bystanders refused | Unknown outcomes of all streams |
|---|--:|--:|---|--:|--:|
| c78ba2f4 | 11.6 | 2.6 | `inconclusive` | 414,906 | 24,023 |
| 6ff7ae9c | 11.1 | 4.9 | `inconclusive` | 41,236 | 45,578 |
| c78ba2f4 | 11.1 | 2.2 | `inconclusive` | 382,154 | 10,892 |
| 6ff7ae9c | 9.3 | 6.7 | **`fail`** | 24,032 | 255,888 |
| c78ba2f4 | 5.1 | 1.0 | `pass` | 191,447 | 5,325 |
| 6ff7ae9c | 13.1 | 13.5 | **`fail`** | 61,298 | 226,914 |

The two reports were not kept, so **the violated property is unknown**. Two attempts to reproduce it at abd7b282 were `inconclusive` without a violation:
everything on 12 cores, and 16 s with the generator on 2 cores and 12.4 stolen. Both had fewer than 46,000 unknown outcomes. [A later attempt](bugs/generator-lag-failed-resolution.md) succeeded.

## Shapes against c78ba2f4

Each cell is the p50/p99 in ms of one run of `scripts/compare-shapes` with `--short`. The host stole at most 0.7 cores, or those in parentheses.

| Shape | Calls | c78ba2f4 | 6ff7ae9c |
|---|---|--:|--:|
| `trunk-routes` | Purchases | 111/409 (13) | 34/57 (3) |
| `uneven-shards` | Purchases | 24/37 | 23/41 |
| `agencies` | Purchases | 41/75 (6) | 36/63 (4) |
| `long-journeys` | Purchases | 122/250 (9) | 178/418 (11) |
| `sell-out` | Purchases | 35/69 (3) | 37/72 (3) |
| `flash-sales` | A burst of 40,000 | 113/183 | 121/178 |
| `release-day` | A burst of 250,000 | 275/460 | 282/474 |
| `checkout-crush` | 160,000 holds a second | 25/40 | 24/41 |
| `browse` | Purchases; exact reads | 24/39; 34/65 | 22/32; 34/53 |
| `distant-zones` | The same | 94/165; 229/323 (9) | 99/197; 238/353 (9) |
| `audit` | Purchases | 24/41 | 25/37 |
| `full-release` | Checkouts | 25/47 | 24/45 |
| `back-office` | Purchases and exact reads of hot rows | 109/176; 58/129 | 120/207; 60/124 |
| `mixed-modes` | Purchases; `Transact` | 27/76; 40/251 | 23/62; 33/174 |
| `bots-one-row` | Buyers | 26/34 | 24/36 |
| `bots-that-read` | Buyers | 37/118 | 36/113 |
| `abort-storm` | 1,000 rewrites of one row | 689/1,333 | 698/1,345 |
| `storm-failover` | The same, with a failover | 880/1,526 | 924/1,578 |
| `zone-failure` | Purchases | 21/138 | 20/145 |
| `cold-rows` | Purchases of uncached rows | 7/16 | 7/13 |
| `failing-bots` | Buyers | 31/46 | 32/44 |
| `mass-expiry` | Purchases | 21/50 | 21/51 |

In `surge-beside-exact-reads`, abd7b282 refused no bystander, and 2 s after the surge their p99 was 21, 22, 19 ms. In alternation, c78ba2f4 refused 19,923, 345, 0, and had 3,015, 1,106, 36. At most 0.3 cores were stolen.

Seven shapes were repeated at 4d9f03b4, in three alternating pairs with `--short`. All passed. Cells are the p99 in ms, with the stolen cores in parentheses if above 0.7.

| Shape | Stream | c78ba2f4 | 4d9f03b4 |
|---|---|---|---|
| `back-office` | Hot buyers | 259, 190, 200 | 250, 178, 208 |
| `uneven-shards` | Buyers | 36, 33, 44 | 58 (4.1), 39, 36 |
| `bots-that-read` | Ordinary buyers | 29, 27, 28 | 38, 38, 28 |
| `flash-sales` | Ordinary buyers | 47, 44, 47 | 56, 43, 84 (2.9) |
| `long-journeys` | Journeys | 65, 60, 65 | 66, 58, 80 (1.8) |
| `distant-zones` | Buyers | 71, 59, 61 | 84, 64, 81 |
| `mass-expiry` | Buyers | 54, 53, 53 | 53, 53, 83 |

`distant-zones` was slower in each pair, by 8 to 33%, and the ordinary buyers of `bots-that-read` in two. Neither cause is known.

## Further workloads

| `puckett run` | Result |
|---|---|
| `sold-out-crush`, at ce8e7e1 | 13M buyers in 30 s are all answered, with a p99 of 41 ms. Other trains have 47. The host stole 0.01 cores. |
| `gray-failures`, at abd7b282 | Nothing is refused: p99 115 ms, 643 in the worst second, with 0.4 cores stolen. |
| `reshard-crush`, with its file's flags, at 762e3ea | 24 to 48 shards take 51 s, and the return 66 s. Nothing is refused: p99 81 ms, at most 273, with 1.8 cores stolen. |

## Against d58e5dfc

`crush` for 60 s, in alternation on 32 cores. Every verdict was `pass`.

| Offered/s | Build | Stolen cores | Committed/s | p50 ms | p99 ms | Nodes' CPU us a purchase |
|--:|---|---|---|---|---|---|
| 400,000 | d58e5dfc | 1.89, 0.03, 0.12 | All | 38, 27, 29 | 111, 72, 81 | 48.7, 50.7, 50.8 |
| 400,000 | d1c7ced2 | 0.08, 0.01, 0.08 | All | 33, 27, 30 | 75, 71, 90 | 49.7, 51.1, 51.7 |
| 500,000 | d58e5dfc | 14.3, 10.3, 12.0 | 255,000, 341,000, 314,000 | 2,941, 1,119, 1,230 | 5,000 | |
| 500,000 | c703303b | 12.4, 14.2, 9.3 | 304,000, 262,000, 368,000 | 1,537, 2,828, 970 | 5,000 | |

So all fixes together, with the accounting of a request's cost, take 1 to 2% more CPU time, and the p99 is unchanged within its spread.
The runs at 500,000 lost over a quarter of their machine to its host, and show only the behaviour under overload: both builds refused the excess, and d58e5dfc had 11 unknown outcomes.

The ordering of redirected copies, c33f5091 against 038cdfa0, on `seat-crush` at 280,000/s for 15 s: p99 82, 43, 43 ms with 1.7, 0.02, 0.01 cores stolen, against 55, 49, 45 with 0.9, 0.01, 0.01. The nodes took 72, 74, 76 us a purchase, against 73, 76, 76.
