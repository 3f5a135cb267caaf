# The event loop and its pacing

## Problem

With 144 processes on 32 cores, a leader that handles each message as it arrives spends its time on
wake-ups and packets: every iteration writes to each shard that has output. A fixed pause between
iterations removes most of that, but delays a lone request, and a chain of transactions on one hot row,
for nothing.

## The loop

One iteration polls all sockets, passes on log and store completions, advances the replica, submits at
most one log write, and flushes. It makes no ordinary system call, channel send or Go timer, because
each of those can wake a second thread. The clock is read once for all messages of a poll. HTTP handlers
queue a closure, and the fault settings bypass the loop, so that a fault which blocks it can be healed.

A paced leader sleeps in `nanosleep`, where no packet wakes it. If a commit is still outstanding after
that, it waits for up to one more pace on an epoll set that has only its followers and its log, and
holds its output meanwhile, so that the commit's answers share packets with it.

## One loop for the node and the simulator

The simulator had its own loop, with no pacing, commit wait, authorization or warm-up. It also started a log sync inside
`Sync`, where the node starts it at the end of an iteration, and only after it has polled the previous one.

The node's loop blocks, and the simulator is a queue of events. Running the blocking loop as a coroutine would have kept
its shape, but every simulated crash would have had to unwind a goroutine, and every test to close its cluster. Instead
`eventloop.Loop.Advance` never blocks and returns a `Wait`. The node performs it with `nanosleep` and epoll, and the
simulator by queueing input. The transport calls the loop directly, so a message passes no more functions than before. A
client's request now reaches `GetRole` through an interface.

A simulated cluster has at most four shards and would never pace, so a third of the seeds set the test option `min_pace`.
The change broke one replica test, which had assumed that a particular follower was the eager one.

## What sets the pace

Three signals were rejected on paper:

| signal | why not |
|---|---|
| A token bucket of iterations | One sequential client on a fast disk exhausts it. |
| Messages per iteration | A few clients in a closed loop, or one hot row, look like heavy load, and then wait for their own pauses. |
| Packets per flush | Relays hide the load from it. |

The cost of an iteration grows with the number of shards that it talks to, so that fan-in sets the pace:
100 us for each shard beyond six, up to 4 ms. Followers hear no other shard and never pause. A cluster of up to
seven shards never pauses either.

The runs below use 144 nodes, the crush's stream on 1.4 million rows, a 1 ms round trip and 7 s. Each is
a single run, and other work used the machine and the disk. Versions differ in other code too, so compare
rows within a table only. All passed the checker.

| 40,000 a second | leader CPU us a purchase | leader context switches a purchase | p50 ms | p99 ms |
|---|--:|--:|--:|--:|
| no pacing | 236 | 1.79 | 36.0 | 127 |
| fan-in of the last iteration, 200 us a shard (commit 2d2571f) | 192 | 0.78 | 36.4 | 131 |
| fan-in of a 4 ms window, 50 us a shard | 233 | 1.35 | 34.0 | 257 |
| fan-in of a 4 ms window, 100 us a shard | 190 | 0.85 | 32.0 | 52 |

The first version counted per iteration. That feeds back on itself: an unpaced leader hears one shard at
a time, and has no reason to start pausing. I expected it to stay unpaced. It did not in this run,
probably because relays deliver many shards' messages at once, but the window does not depend on that.

The first two versions paused after the work. A leader whose work already fills the pace then sleeps
while it is behind, so the pace is now a period from the start of the work. I did not measure that by itself.

## Fewer commits are not faster commits

A leader proposes again as soon as its last entry commits, so the 48 leaders keep the shared disk at its
limit of about 22,000 syncs a second, and each sync queues. I expected a minimum interval between
proposals to lower latency by emptying that queue. It trades the queue for waiting, one for one:

| rate | `proposal_interval`, `max_pace` | syncs/s | follower sync ms | p50 ms | p99 of the median second ms | p99 ms | busy cores |
|--:|---|--:|--:|--:|--:|--:|--:|
| 40,000 | none, 4 ms | 21,900 | 2.6 | 23.8 | 37 | 42 | 11.5 |
| 40,000 | 8 ms, 4 ms | 11,800 | 1.1 | 24.5 | 36 | 119 | 10.7 |
| 40,000 | 8 ms, 1 ms | 12,200 | 1.2 | 23.8 | 37 | 154 | 10.7 |
| 40,000 | 11 ms, 1 ms | 9,200 | 1.7 | 31.9 | 56 | 369 | 10.3 |
| 120,000 | none, 4 ms | 16,300 | 4.2 | 33.0 | 51 | 96 | 14.7 |
| 120,000 | 8 ms, 4 ms | 10,900 | 1.6 | 30.4 | 44 | 156 | 14.3 |

The interval stays off. It halves the syncs at equal median latency, so it is worth another look where
the disk has other work. The overall p99 of runs this short mostly reflects a single second.

Later, on a quiet machine, the interval did lower the median at 250,000 a second. It now follows the pace (three paces,
and the pace is at most 2 ms), so a lone request never waits for it. See `cache-misses.md`.

## Runtime settings

- **GOMAXPROCS** is 2: the loop keeps one processor during short waits, and everything else shares the
  other. Once a second the node triples the processors beyond the loop's if they were 80% busy, and
  halves them below 15%. HTTP traffic thus gets more within seconds, and an SDK-only node pays nothing. Disk lookups and large messages
  get theirs at once; see `cold-reads.md`.
  The supervisor also sets the variable, so that the runtime never starts with 32.
- **GOGC** keeps its default. With 200, a leader with a live heap of 24 MB held 166 MB of anonymous
  memory, close to its 170 MB share, while collection took only 0.3% of its CPU time.
- **GOMEMLIMIT** is not set. Under overload the live heap would pass any fixed limit, and the collector
  would then take half of the CPU time from a node that is already short of it.

## Restart

After `kill -9` of all nodes, a node with 790,000 rows and 14 MB of log used 0.74 s of CPU time: 49% to
warm the row cache, 23% to apply the log, and 6% to open it (`perf record`, 24 nodes). The warm-up
competed with the replay that serving waits for, and the store now paces it until a read needs it.

## Current behaviour in brief

If the event loop's write to the page cache stalls, another goroutine takes over within 150 ms.
