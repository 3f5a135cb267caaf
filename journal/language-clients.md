# Clients for Node.js and Python

**Problem.** A Python user wrote 79 lines of retries, failover and unknown-outcome handling for 51 of business logic, and one
call a purchase limited every language but Go to a low rate.

## Design

The rejected options were compared by reasoning, and not built.

| Question | Choice | Rejected |
|---|---|---|
| Batching | One `CommitStream`. | `CommitBatch` needs only HTTP/1.1, but answers when its slowest commit does, so one shard's election would delay all callers. |
| Connections | One at a time, replaced before it is closed. | One for each node divides the batches. |
| `refused` or `unknown` for a dead node | A node gets requests only after it has answered `ListNodes`, and the stream knows which requests have left. The handshake also checks the cluster ID: a retry in another cluster on a reused port would commit twice. | Error codes: gRPC reports a refused connection and a broken one as `unavailable`. |
| Blocking and asyncio | The logic is coroutines that wait through a scheduler. The blocking scheduler never suspends, so the caller's thread runs them to the end. | An event loop in a background thread: transaction functions and `KeyboardInterrupt` would cross threads. Generated blocking code: a second copy to keep in step. |
| Writes of a transaction function | It returns its operations. | A write buffer with read-your-writes repeats the row semantics in each language. |
| `unknown` from a commit with a token | The same request is sent again, until it is final or refused. | Fetching again with `retry_token`. `Validate` then says `unknown` both for valid and for stale reads, so the function's error could never be reported. |
| A function's error after `unknown` | `ResolveOutcome`; the error is raised only after `aborted`. | `unknown`, as in Go, which leaves that step to every caller. |

Two ways to lose reads from the token were closed while writing: concurrent reads of one transaction (Node.js queues them,
Python refuses them), and a Python generator as the function, whose reads would run after the token was taken.

## Speed

Closed loops of purchases against 4 shards, on a 32-vCPU machine whose load average from other jobs was 27 to 78. Single runs
of 3 or 4 s, unless a range is given.

**Python.** The first version was bistable: with 1,000 tasks it gave 17,000 to 19,000 commits/s in three runs, and 3,400 and
5,500 in two others. Counting messages showed the cause. A message passes through three threads of grpcio and costs about 0.4 ms of CPU
time. Small batches get small responses, whose callers send small batches again.

| Change, cumulative | asyncio, 1,000 tasks | 200 threads |
|---|--:|--:|
| First version | 3,400 | 1,100 |
| No lock in the callers' threads. I expected a lock convoy to be the main cost; it was not. | 3,600 | 1,400 |
| One asyncio timer for each 10 ms; comparing timers was the most frequent Python call. Other runs, and no change for threads. | 14,300 | 2,400 |
| The sender pauses 20 µs for each unanswered request, at most 5 ms | 22,400 | 4,400 |
| At most 10 ms; for threads also 50 µs (chosen for both) | 23,600 | 5,400 |

The third row is mostly noise, as its right column shows, so only the pause has a measured gain of its own. In three alternating
runs the final version gave 19,400 to 25,700 against 16,900 to 19,000, and with threads 3,700 to 4,900 against 1,900 to 2,000.
Threads remain slow because each commit wakes one, which then competes for the GIL.

**Node.js** started at 38,000 to 50,000. Its profile is flat: garbage collection 13 to 19%, encoding 13 to 18%, promises about 10%. Message
literals instead of `create()` cut that function from 7% to 1.4% of the profile, which the rate did not show above the noise. A
hand-written encoder could gain at most a sixth, and was not built.

## Failures found by tests and use

- **A burst collapsed.** Of 300,000 concurrent commits in Node.js, 256 committed. Each request timed out after a third of the
  call's timeout, mostly in the client's own queue, which also dropped the connection. In Python 30,000 of 100,000 ended `unknown`.
  A request now ends early only if the whole stream is silent, and both bursts commit completely.
- **A silent node won its own replacement,** because it was dialed together with the other candidates and still answered
  handshakes. It is now dialed last and alone.
- **A read token got `unknown` after 10 s.** The stream ended with `permission_denied`, and every end of a stream counted as
  unknown. That code before the first response now means no effect.
- **The fault test missed a lost update.** A client that omitted the token passed the accounting, because tickets were keyed
  by the serial and were overwritten with it. They are now keyed by the order.
- A checkout written from the manual gave obscure errors for `Client(url)`, for `http` on a TLS port and for a wrong CA file.
  In JavaScript `{maximum: 5}` would have created an unbounded counter. Each now has an error that names the cause.
- **`transact` could report an error after a charge.** The lookup of the ID was part of `Validate`, which needs a token. A function that threw before its first read, such as
  "the sale is closed" on a retry, therefore skipped it. The clients now call `GetOutcome` then, as the Go SDK does. Without a read or an [explicit fingerprint](bugs/fingerprint-ignored-without-read.md), any outcome of the ID counts.
- That lookup exposed a `KeyError` in Python, which kept a connection's requests in a set of calls, although one call can have two requests.
- The Java example took an upper-case UUID for a UUIDv7, and so derived other IDs than the three clients.
