# Watches

## Problem

A seat map needs the coaches of a train several times a second, for thousands of riders. Polling with `Scan` runs on the leader and waits for undecided writers,
and raised the buyers' p50 from 3 to 70 ms. A feed has every transaction, but is retained, is limited to 16 subscriptions, and has no initial state.

## Who keeps the state

| option | result |
|---|---|
| A replica pushes to subscribers | Not built. It needs a subscription, flow control and an expiry for each client, and a second protocol to resume elsewhere. |
| A follower scans its store for each poll | Not built. A poll would cost a read of the whole prefix, also when nothing has changed. |
| **A replica keeps a copy of each polled prefix, with the log index of each row's last change** | Chosen. |

A poll names a position and gets the rows that have changed since. Log indexes are equal on all replicas, so failover is the same poll to another one, and a replica holds nothing for a client.
A replica behind the position refuses. One whose history begins after it, or that has discarded tombstones, sends all rows, and the client computes the difference.

While no prefix is watched, the apply path uses the bare store. `BenchmarkPurchase` took 66,842 instructions a purchase before watches and [explanations](#explanations), and 67,022 after both (Cachegrind, one run each).

## Fan-out

A client polls once for all its readers. Each publication has a change and a reset, and a link to its successor. A reader that missed one takes the reset, so a slow reader costs no memory.
The API encodes each publication once.

The first version polled every 100 ms, whatever the number of readers. The guess was that an overloaded server would just skip states evenly. It did not: each missed update
became a reset, which is larger, and some readers starved for seconds. Above 5,000 readers the interval now grows by 20 us for each.

These are gRPC watchers of 300 trains on one gateway with 4 cores, beside 9,000 purchases a second. The machine had a load average of 70 on 32 cores, so only the comparison counts.

| interval | watchers | on one connection | updates/s | gateway's cores | lag p50 | lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 100 ms | 1,000 | 500 | 9,400 | 0.5 | 72 ms | 138 ms |
| 100 ms | 10,000 | 500 | 46,300 | 3.6 | 301 ms | 3,569 ms |
| 100 ms | 10,000 | 500 | 68,600 | 3.9 | 169 ms | 2,371 ms |
| 100 ms | 10,000 | 50 | 55,700 | 3.4 | 230 ms | 2,955 ms |
| 200 ms | 10,000 | 500 | 50,200 | 3.2 | 134 ms | 276 ms |
| 200 ms | 10,000 | 50 | 50,300 | 3.1 | 146 ms | 301 ms |

With 500 streams on a connection, 31% of the gateway's CPU time was the write scheduler of `net/http`, which visits every open stream to find the next frame. Fewer streams on each connection gained nothing in total.
The remaining cost, about 60 us an update on that machine, is in HTTP/2 and its system calls. One stream for many prefixes would remove most of it.

## Copies of the rows

Each update copied all rows of its prefix, for the reset that a slow reader might need. A train of `seat-maps` has 700 coaches in its departures, so four clients allocated about 800 MB a second. The collector's work delayed the buyers of the same process.
The rows are now immutable chunks of up to 32, of which an update copies only those that change, and the first reader that needs a reset builds it. In a smaller run on a busy machine, the process fell from 2.1 to 1.2 cores.
What remains is the tester's own check of each update, and waking 10,000 goroutines.

## The buyers' p99 while watchers join

It rose by 24%, in the two seconds in which 10,000 watchers get 700 coaches each. `GODEBUG=gctrace=1` showed the cause in the load generator, which runs the buyers, four SDK clients and all watchers in one heap.
The joins made 2 GB of garbage and three collections. A worker that allocates during a collection must assist it, so the buyers' arrivals stopped.

| Change | Result |
|---|---|
| The rows of a complete response share two allocations, instead of two each. The tester keeps four recent updates instead of a map for each watcher. | 0.3M live objects, where the rows alone had been 1.7M |
| With those, a ballast of 2 GB | Worse: one collection of 124 ms, and a p99 of 94 ms against 35 in a run of 20 s. The generator lagged by 137 ms, while the coordinators' p99 stayed at 32. |
| A ballast of 1.5 KB for each watcher and coach, so that no collection falls in the run (removed, because a gateway that serves both would still pay) | A p99 of 42.5 ms against 37.6, with 0.56 cores stolen. The two seconds of the joins had 46 and 39, where they had had 109 and 57. |

The last change is in the tester, and removes a cost that real buyers have only if their process also serves such watchers. A gateway that does both still pays for its collections.
Not built: readers that join could share a recent reset and replay the changes since, which would save about 0.8 GB here. Their first state would be up to a second old.

## Tests

The simulator records the rows at each log index, and requires each state of a watch to equal them. The mutation that lets a lagging replica answer survived at first:
its answer had no changed rows, so no state was published, and only the position went back. The scenario now requires the watch to leave that replica.

## Explanations

Timing every stage of every purchase would cost clock reads and bytes in each answer. The coordinator therefore attaches its stages only on request or after 50 ms, and the client derives the rest,
which also covers leader changes that no coordinator sees. A first version kept `traceparent` in the client's exchange. That larger struct made `TestBurstIsQueuedAndServed` fail, so it is in the request, and only if it is set.
