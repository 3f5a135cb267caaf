# The load generator

## Problem

The generator shares 32 cores with 144 nodes. It must offer 500,000 purchases a second, record every call for the
checker, and never wait for an answer, because a generator that waits hides the latency of the requests that it did
not send. At 250,000 purchases a second the whole machine has 128 us per purchase.

All figures here come from a 32-vCPU virtual machine that other test clusters were using at the same time (load
average 20 to 240). Each is one run. They support the choices, and are not benchmarks.

## Choices

**A request is a pure function of the seed and its number.** Its random source is seeded again for each request.
Threads and machines then need only disjoint residue classes of numbers, the pool of refundable orders holds 8 bytes
per order, and the requests of a seed do not depend on the worker count. Storing the orders was rejected on paper:
4 million orders with their legs are about 200 MB, and growing that slice would stall a worker.

**IDs are a bijective scramble of run number, request number and variant,** in 13 characters. A counter would be
shorter, but sorted IDs would make every outcome row and order an append for the storage engine. The variant lets
`shards: 1` and `shards: 6` choose the ID's shard. The run number can be recovered, so a second run on one cluster
ignores the orders of the first.

**One goroutine per share of the load, and callbacks that only queue.** The SDK's callback takes the completion time,
raises the shared timestamp and appends the call to a slice. Recording and statistics run on the worker, so they
need no locks and do not delay the SDK's sockets. Keys and operations are built twice, to send and to record (0.3 us
each), which keeps a call in flight to a few hundred bytes.

| measurement | result |
|---|---|
| `BenchmarkWorker`: generate, build twice, record, count; no SDK | 1.9 us, no allocation; 122 B of history |
| Whole process, 500,000 purchases/s offered to 4 shards | 6.5 us per request; longest lag 81 ms (4 workers), 117 ms (2) |
| Whole process, 440,000 purchases and bounds reads/s on 48 shards, 3 workers | 6.3 us per request; longest lag 17 ms |
| Whole process, 40,000 purchases/s on 48 shards | 20 us per purchase, half of it in system calls |

Under load the worker takes about twice the benchmark's time; the profile puts the difference at the first access to
a call that another core wrote last. At a low rate the cost is one socket write per request, not generation.

**Worker count.** With 440,000 requests a second, one worker and one SDK loop gave a p50 of 2.0 s although the worker's
lag was only 152 ms: the SDK loop was the limit. Three gave 14 ms. The default was one of each per 150,000 a second. At 500,000 that kept each loop busy for more than half of its time, beside a third spent waiting for a core, so it is now one per 100,000.
The SDK divides the shards among its loops, so more loops do not add packets.

**The hot write fraction is computed from the history afterwards.** A shared array of 38 million counters would add a
cache miss per wallet and contention on the hot rows to the measured run.

**The timeout starts at submission, and latency at the scheduled arrival.** Starting both at the arrival would let a
late generator catch up by sending requests that have almost expired, which turns generator lag into `unknown`
outcomes that look like the store's.

**Generators meet through rows in the store.** A barrier needs no other port, clock or agent, and the reads carry
generator 0's timestamp to the others. The same rows mark a test cluster: a run refuses a cluster with other data.

**`min_timestamp`** was sent by default at first. It hid a defect, and the generator no longer sends it; see
[strict-order.md](strict-order.md).

## Wrong guesses

- I used one SDK client, sized for the streams' rate, for everything. At 40,000 a second that is one loop, which then
  decoded all 38 million final rows. A second client with 12 loops cut the scan and digests from 9.4 s to 4.9 s, and the
  load from 13.4 s to 10.6 s.
- With 500,000 purchases a second on 48 shards at a load average of 240, the lag was 4 to 7 s for 1 to 8 workers. I
  suspected allocation of calls or the collector, but the profile showed the workers busy for only 28% of the time, and
  the same rate on 4 shards had a lag of 81 ms. The likely cause is that the generator's threads got no more CPU than any
  of several hundred others; I did not repeat it on a quiet machine. A lag above 1 s now adds a note to the report.
- I first planned to skip the check of a run that ended early. Its saved history would still have lacked the calls in
  flight, and `puckett check` would have blamed the store for their effects. They are now recorded as unknown.
- `long-journeys` at 200,000 a second had a median of 323 ms in one stream and 51 ms in the other. I suspected a hot shard. A worker takes at most 256 arrivals of each stream in a turn, so
  only the faster stream fell behind. The number of workers now follows the size of the requests too.
- Single slow seconds of the workloads with refunds came with a lag of up to 200 ms. The list of committed orders was one slice, which grew under the workers' mutex. It now has chunks.

## 64 generators on one machine

64 processes at 100,000 a second in all had four times the p99 of one, and we blamed their system calls. The p99 of each second showed that most of it came from the start and the end.
These are single runs of 7 s with 2.8M rows, on 24 cores of a shared machine.

| | p99 ms | p99 of each second | Generator, CPU us | Busy cores |
|---|--:|---|--:|--:|
| Before | 369 | 618, 391, 99, 71, 60, 120, 140 | 64 | 22.6 |
| The first two changes below | 106 | 79, 172, 155, 50, 61, 79, 101 | 67 | 21.3 |
| And `GOMAXPROCS=1` | 121, while being profiled | 170, 100, 153, 70, 63, 62, 104 | 50 | 20.3 |
| One process | 38 | 36, 36, 40, 34, 35, 35, 44 | 10 | 13.2 |

- **Every generator read the status of every node,** after the start barrier and again at its end: 9,216 HTTP connections each time, while the others were sending. Now only generator 0 does.
- **All recorders faulted in a chunk of 8 MiB at the same moment,** although one lasts a slow generator 40 s. Chunks now stop growing once one lasts 250 ms.
- **The Go scheduler took 2.2 of the generators' 7 cores.** Each timer that readies a goroutine also wakes a second thread, which finds no work. A generator with at most 5,000 requests a second now uses one processor, and the scheduler's part fell to 0.6.

What remains is the price of small batches. A client wakes with two or three requests, and pays a `send` and a `read` for each (13 us), and so does its leader (17 us). The rest is its cold caches.

## Current behaviour in brief

A lagging generator would understate the load, so it saves CPU time:

- It asks `CheckOverload` before it builds a commit. A request that the SDK would refuse is counted, but is not in the history.
- If it falls behind by a sixteenth of the timeout, it lowers the CPU priority of its own cluster's nodes, as if it had a machine of its own.
- If it still falls behind by half of the timeout, the run is inconclusive.

A worker resolves 8,192 unknown outcomes at a time, and `max_resolve_after_heal_ms` includes the wait behind those.
