# Client batching

**Problem.** One process must drive 250,000 commits a second to 48 leaders on the cores that the cluster also needs,
and a lone request must not wait.

## Structure

Callers encode a request into a shared buffer under a mutex. A loop goroutine takes the whole buffer, decodes each request
and gives it to the session, which encodes it again with its ID and timeout. The double encoding looked wasteful, but it
lets the caller reuse its memory at once, needs no allocation, and keeps the session free of locks. Decoding was 4.5% of
the process's CPU profile at 150,000 calls a second. Running the session under the callers' mutex was rejected without
a measurement: callbacks that start calls would deadlock.

With several loops, each takes the calls of a subset of the shards. Round-robin would multiply the packets by the loop count.

## Pacing

Above 16,000 events (calls and responses) a second, a loop sleeps until `pacingInterval` after its last iteration began.
The trigger is the rate, not the number of unfinished calls: 1,000 buyers queued on one row are many calls at a low rate,
and a pause would lengthen every lock hold.

48 shards, 38M rows, uniform one-leg purchases, 4 loops, a throwaway open-loop driver on `CommitAsync`. Three alternating
runs of 3 s each, on a 32-vCPU machine that other jobs were also using. CPU is per purchase.

| Interval | 40,000/s: client µs | p50 ms | 150,000/s: client µs | nodes µs | p50 ms |
|---|---|---|---|---|---|
| none | 34.2, 33.4, 27.9 | 26.6, 22.6, 30.2 | 13.0, 9.3, 15.1 | 98, 108, 100 | 31.8, 35.9, 30.8 |
| **1 ms** | 22.2, 22.6, 23.5 | 26.3, 25.8, 32.5 | 8.6, 7.1, 8.2 | 100, 103, 106 | 30.9, 27.1, 33.8 |
| 2 ms | 18.9, 20.9, 18.8 | 26.6, 27.1, 29.8 | 7.3, 6.1, 6.9 | 98, 95, 107 | 29.5, 35.0, 32.7 |
| 4 ms | 17.3, 16.0, 16.5 | 33.9, 30.2, 30.3 | 6.1, 5.3, 5.8 | 98, 96, 93 | 31.8, 39.9, 36.5 |

1 ms takes a third off the client's CPU at no visible cost in latency. Going to 4 ms saves another 2 µs of about 110 in
all, and the median rises by several milliseconds. 1 ms stays.

**Wrong guess.** Larger client batches were expected to save CPU in the nodes too. The difference is within the noise,
presumably because the nodes pace their own loops.

**The target of 2 µs per call is missed if system calls count.** The session alone takes 0.55 µs with warm caches
(`BenchmarkCommit`). In the profile at 150,000 a second, submission, session and callback take about 2.5 µs, socket
writes 2.7 µs and the Go scheduler 1.1 µs. At 40,000 a second a flush has under one request per leader, so nearly every
request is its own `send`. Only fewer destinations would change that.

A burst of 250,000 uniform purchases, submitted at once, was fully committed after 0.67 s.

## Overload

One run offered 500,000 uniform purchases a second for 10 s to 6 shards, with a 5 s timeout. The client's live heap grew by
218 MiB and stayed there, against a `MaxQueuedBytes` of 192 MiB that does not count allocator rounding and buffers. 3.02M
calls committed, 1.98M were refused and none was unknown. The last answer came 3.1 s after the last call, and a following
run at 20,000 a second had a p99 of 9 ms.
