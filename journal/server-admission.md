# One admission policy for the HTTP port

## Problem

Each overload bug of the API server had added a pool or a queue. There were nine memory pools, three call queues and three wrappers of the `ResponseWriter`, each with its own rule for a stalled client.
A new method had to be placed in them by a `switch` on its path, and each new pool raised the bound on the memory, which was 448 MiB besides the streams.

## Options

| Option | Result |
|---|---|
| One pool for everything | Not built. The pools exist because large messages excluded purchases, purchases the outcome queries, and those the handshakes. |
| One table of fixed budgets | Not built. It is the nine pools in an array, and the bound is still their sum. |
| **A class may hold a share of the free memory** | Chosen. Network switches divide their buffers so. The total is bounded whatever the number of classes, and a class that arrives last still finds memory. |

With 512 MiB and a share of 1/7, a class alone gets 64 MiB, as most pools had. Large messages have 1/3 (128 MiB), callers without a token 1/15 (32 MiB), and outcome queries and handshakes 1/31 (16 MiB).
`TestFullClassesAreBoundedAndExcludeNoOther` fills all classes in random orders: each gets at least 4 MiB, and all together at most 400 MiB.

The cost is that classes affect each other. While large messages have their 128 MiB, unary calls get 48 MiB. The largest batch needs 56 MiB, so the only call of a class always fits.
Open streams keep a fixed count, because it follows the connection limit.

Every request is one `admission.Call`, which authentication precedes and routing follows. The queue has one dispatcher, and a list for each class.

The split did not shrink the code. The policy lost two wrappers, but four packages need exported names, comments and imports.

## Calls without memory

See [the bug](bugs/unpaced-refusals-took-the-cpu.md).

## Early refusals

With 16,000 callers that repeat a refused `Commit` at once, goodput was 8 to 40% of that of 50 callers. The profile had no hot spot: a refusal passes `net/http`, a new goroutine and Connect, and costs about as much as a commit.
If a refusal costs r commits and k times the capacity is offered, the goodput is (1 - rk) / (1 - r). So at r = 0.5 twice the capacity already leaves nothing, and no pacing inside a handler can help.

| Option | Result |
|---|---|
| Hold every refusal in its handler | [Tried before](bugs/unpaced-refusals-took-the-cpu.md): 25 KB for each caller, and calls without a result. |
| Stop reading a connection | Not built again. The excess then gets timeouts instead of refusals, and outcome queries and window updates wait behind it. |
| An encoded refusal from the handler, without Connect | Not built. By the profile r stays near 0.45. |
| `RST_STREAM`, or a response without a body | Not built. It needs no flow control, but for a `Commit` an error means unknown. |
| **Answer from the headers, before `net/http`** | Chosen. A refusal takes about 20 us where a commit takes 350, and waits in 48 bytes. |

`httpserver.requestFilter` decodes each header block, and removes the streams that get an `EarlyResponse`. Connect's own handler encodes that response, once for each content type and delay. What `net/http` then does not know needs care:

- **Its HPACK table** misses the removed blocks. From the first one, the filter encodes each block again. A connection without an early refusal is passed byte for byte.
- **The client's window** shrinks by the responses. The next `WINDOW_UPDATE` is reduced by as much, and until then a `DATA` frame of `net/http` that would exceed the window is [split](bugs/early-refusal-deadlocked-a-large-response.md), and its remainder waits. Keeping credit in advance fails for clients that update at half of their window.
- **A removed stream is idle** for `net/http`, so its later frames are dropped too, and the filter returns both its window and the connection's.

A `flow.Backlog` over the waiting calls decides, so a burst is still queued. Cheap refusals would still spin, so beyond four for each call served they wait for up to 2 s.

Six nodes shared one core of a machine with a load average of 50 to 70 and at most 0.01 stolen cores. The core's speed varied twofold between runs, so each figure is commits per CPU second, relative to a light load of the same cluster just before or after. They are single runs.

| Callers that ignore `retry_after` | Before | Step | After |
|---|--:|---|--:|
| 16,000 JSON over HTTP/2 | 13, 15 and 40%, and up to 7,700 timeouts | Early refusals, delayed for up to 1 s, parsed by `Framer.ReadMetaHeaders` | 54% |
| | | Up to 2 s, and a parser that reuses its memory | 84 and 76% |
| | | All steps | 106% |
| 16,000 gRPC | | All steps | 63%, no timeouts |
| gRPC at two to three times the capacity, open loop, 2 s timeout | | Early refusals | 43 and 53%, with 1,900 and 10,400 timeouts |
| | | The oldest call starts first, unless it is stale | 78%, with 118 |
| 100 batches of 1,000, 1 s timeout | 33%, and three quarters of the calls timed out | A batch counts once for each KiB | 72 and 85% |
| 50 streams without a limit, 500 ms timeout | About 80% | A stream takes a turn after 1,024 refusals. One run without that had 40%, so its gain is not established. | 83 and 67% |
| 4,000 HTTP/1 connections, 2 s timeout | 59%, and 13,000 timeouts | Refusals precede the deadline, as for gRPC | 60 and 70%, with 58 and 23 |

Batches, streams and HTTP/1 with the default timeout of 10 s had 90% or more before. In three alternating pairs, light loads of unary calls and of batches showed no difference beyond the core's two speeds.
`grpcio`, Node's `http2` and HAProxy all accepted early refusals between other responses.

**Wrong guess.** That the newest call should always start first. With weights, eight batch callers had a p99 of 1,400 ms against 450, and under overload the oldest calls all took the costly path to a refusal.

**What remains.** The fifty streams still have seconds with tens of thousands of unknown outcomes. *Inferred:* their goroutines delay the SDK's loop beyond the timeout. HTTP/1 has no early refusals; the connection limit bounds its callers.

## Current behaviour in brief

An API server limits its calls' memory, and paces them so that they do not delay its event loops (`node/admission`). It refuses excess HTTP/2 calls from their headers, before `net/http` reads them.

A server short of CPU time queues unary calls above 128, counting a batch once for each KiB. It starts the newest first once the oldest has waited for a quarter of its timeout, and refuses those that have
waited for half of their timeout, with a delay of up to 30 s. While that queue is too long, it refuses further HTTP/2 calls on arrival. Beyond 5,000 a second and four for each call served,
those refusals take up to 2 s, and at most a quarter of the timeout. It also reads a stream more slowly after many refusals.
