# Figures of earlier commits

`docs/performance.md` and `docs/scale-out.md` have the figures of one commit. These were not measured again there, and so only indicate what to expect.

Those of the first three sections are of bfeb19c or a close predecessor. The last section names its commits. The others are of 242fc60, whose orders had padding that compresses, and most ran on shared machines.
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

`crush` with [the same method](../docs/performance.md#default-settings), of commit d643858. In a run with an asterisk, the host stole 0.25 to 0.85 cores.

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
