# Batches, streams and the gateway

## Problem

The Go SDK carried 250,000 purchases a second, and the public API 20,000. A unary call cost about 230 us in the node that
received it (`http-api.md`). The targets at p99 <= 50 ms were 250,000 a second through a stream, and 40,000 through unary calls.

**Every figure here comes from a machine that ran other work, at a load average of 12 to 87.** The SDK itself had a p99 of 48 to 87 ms at
40,000 a second in these hours, against 32 ms on an idle host. So the runs compare CPU time and show causes; they do not show that a
latency target is met. Unless a row says otherwise, a figure is one run of 3 to 6 s on 144 nodes with
`dataset: {trains: 2000, wallets: 1000000}`, and the verdict `pass`.

## Protocol

| Question | Choice | Alternative |
|---|---|---|
| How is a result matched? | By `index`, which the server counts. The ID is repeated for simple clients. | By ID alone: a retry can put one ID in flight twice. |
| In what order? | As they complete, on a stream. | In order: one stalled shard would delay all. `CommitBatch` does wait, and suits HTTP/1.1. |
| Whose timeout? | One for each message. | One for each request: more bytes, for deadlines that are nearly equal. |
| Does `GetBounds` need a batch, with its 4,096 keys? | Yes: one unreachable shard or invalid key fails the whole call. | |
| Where does it run? | One `server` package, in nodes and gateways. | |

## Decoding

The generated code allocates three objects for each `add`, and fails a whole message for one string that is not UTF-8.
Package `apiwire` reads requests with `protowire`, straight into a reused `[]kv.Operation`. It replaced the conversion from
generated structs, so there is still one decoder: JSON goes through `protojson` and is re-encoded first. A fuzz test compares it with the
generated code's merge rules. Responses use the generated encoder, with one reused message.

| Operations | `apiwire` | `proto.Unmarshal`, before any conversion |
|--:|--:|--:|
| 1 | 0.11 us, 0 allocations | 1.5 us, 9 |
| 5 | 0.67 us, 0 | 4.1 us, 32 |
| 1,001 | 149 us, 0 | 593 us, 5,019 |

Not built: vtprotobuf, which keeps those allocations for `oneof` and `optional` fields.

## CPU time of a stream

| At 250,000 a second | Gateway us | Generator us | All us | The SDK, in the next run |
|---|--:|--:|--:|--:|
| First version: pooled items, a response whenever a result was ready | 13.5 | 8.8 | 97.2 | |
| One response each millisecond, results encoded at once, a heap ballast, 6 processors instead of 32 | 11.5 | 10.0 | 91.4 | 80.4 |
| Results passed by value, in arrays | 9.0, 9.1 | 8.1, 8.0 | 85.1, 85.8 | 79.9 |
| The same on 38M rows for 15 s | 10.3 | 9.5 | 95.7 | 84.5 |

The second row's changes were not measured apart. The third corrected a wrong guess, that a request must not allocate. A pooled item was
written by the receiving goroutine, the SDK's loop and the sending goroutine in turn, and each missed the CPU cache on several lines.
A closure and a copy of the ID are two small allocations in sequential memory.

The profile of the second row, in us: the SDK's loops 4.5, of which 1.1 are writes to leaders; decoding 0.9; the SDK's validation and
copy 0.8; encoding results 0.8; HTTP/2 and its system calls 1.8; items and queues about 2. The roofline of a gateway is the SDK's share, about 5.
A stream adds 3 to 4 ms to the median (12 shards, 200,000 a second, two pairs), of which 1 ms is the injected round trip. Giving each loop four
processors instead of two changed nothing.

Sizes that it was not tuned to, as gateway us a request (`BenchmarkGatewayBatches`, two shards, closed loop, generated client):

| Requests in a message | `CommitStream` | `CommitBatch` | `CommitBatch`, JSON |
|---|--:|--:|--:|
| 1 purchase | 45 | 176 | 164 |
| 10 | 9.7 | 22 | 42 |
| 100 | 6.7 | 9.6 | 34 |
| 4,096 | 4.5 | 5.7 | 31 |
| 20 of 101 operations | 52 | 46 | 340 |
| 20 of 8 KiB | 31 | 34 | 103 |

## Memory and flow control

Unanswered requests are reserved in a pool of 64 MiB, apart from that of unary calls. A stream that is over its share stops reading. It
then also reserves its HTTP/2 receive window, which its client can fill. That window is half of the connection's, so that a blocked stream
does not block a `ResolveOutcome` beside it. The handler of a broken stream returns only once its requests have ended, so resetting
streams frees nothing early.

| Share of one stream | Result |
|---|---|
| A fixed window | Not built. A small one fills with the requests of one stalled shard, and a few large ones fill the pool. |
| Half of the free memory, as in a switch's dynamic threshold | Fair only if holders release. Twenty streams that never read took a third of the rest each, and a careful stream was refused in 2 of 4 runs. |
| The free memory less 16 MiB, but at least 256 KiB; heavy streams count as stalled after 0.5 s instead of 5 s | Kept. No refusal in 10 runs. |

The first test of that case passed with no share at all, because its careful stream was small enough for the gaps. Another wrong guess: the
share is not what stops a single client that does not read. net/http sends it no window update while a response is blocked.

`BenchmarkCarelessClient`, measured with the second option: beside 20 unread streams, purchases had a p99 of 5 ms (SDK) and 9 ms (HTTP), and the
node had 164 MiB. Beside one stream that sends without limit and reads, the two shards were saturated: the median rose from 3 to 85 ms, the p99 to 186 ms,
and the node had 287 MiB. That is the stream's window divided by the cluster's rate, and leaders treat it like any other load.

## Unary calls

Each call costs a gateway 125 to 195 us here, and the profile is flat. For gRPC: net/http's connection goroutine 22%, the handler with Connect 46% (a quarter of
it waits for frames to be written), the scheduler 11%, the SDK's loop 10%. For HTTP/1.1: system calls 26%, `protojson` 16%. A call allocates about 10 KB.
At 80,000 a second that is 13 cores for gateways alone, so that goal needs another HTTP server.

40,000 a second on 4 shards, so that the cluster is not the limit:

| Protocol | Gateways x processors | Links to each | Gateway us | p99 ms |
|---|---|--:|--:|--:|
| gRPC | 4 x 2 | 1 | 136 | 87 |
| gRPC | 5 x 3 | 1 | 195 | 74 |
| gRPC | 8 x 2 | 1 | 165 | 34 |
| gRPC | 2 x 5 | 8 | 154 | 32 |
| gRPC | 1 x 9 | 16 | 152 | 24 |
| HTTP/JSON | 4 x 2 | 1 | 127 | 142 |
| HTTP/JSON | 1 x 9 | 4 | 149 | 166 |
| HTTP/JSON, connections opened beforehand | 1 x 9 | 16 | 154 to 161 | 48 to 63 |

- On 144 nodes, one gateway with 32 processors took 229 us (gRPC) and 209 us (HTTP) and fell behind, against 129 and 122 us for four with 2.
  So `--cores` defaults to 4. The guess that small gateways are always better was wrong: two gateways of 3 with one connection each carried only
  24,000 a second, because one goroutine handles all frames of a connection.
- HTTP/1.1's tail is the garbage collector. With 2,048 connections a cycle took 30 ms, and three quarters of its work were assists, during which the calls
  do not run. With gRPC it took 4 to 8 ms. A ballast saves little CPU time (160 against 164 to 170 us), but sets how often that happens: every 1.6 s
  with 64 MiB a core, which is 2% of the time. It is now 192 MiB a core.
- That ballast had a cost which the small dataset hid. On 38M rows the p99 was 270 to 545 ms in most seconds before the first collection, because every
  allocation touched new pages, and 48 to 148 ms afterwards. The gateway now faults those pages in at its start: the first four seconds then had 42 to 99 ms. Go
  returns unused pages over time, so a surge of unary calls at a gateway that has long been idle probably still pays some of this.
- Not built: an HTTP/2 server of our own, or grpc-go beside net/http. The connection goroutine and its hand-offs are about half of the cost. Either would
  repeat the limits on slow clients, for a path whose users can get more by putting ten requests in a message.

## The generator

All protocols share one queue of batches, with the injected delay, the deadlines and the resends. The whole round trip precedes the request.

| Change | Before | After |
|---|--:|--:|
| gRPC without a goroutine and a context for each call | 53 us | 16 to 35 us, by the number of connections |
| HTTP/1.1 in the same way | 113 us | 99 to 107 us |
| HTTP/1.1 with 7 processors instead of 32, and a ballast (two pairs) | 126, 123 us | 74, 66 us |

A message has one timeout, so the first version began a new one whenever a deadline differed from the last request's by 5 ms. Workers that lagged by
different times then got a message for each request, and lagged further. With 600,000 a second offered to one shard, the generator fell 5 s behind and
64,000 a second committed. Once a request could join any open batch, the lag was 0.3 s and 74,000 committed, against 73,000 through the SDK.

The stream's row for 38M rows above precedes that fix. After it, the p99 was 93 instead of 144 ms, at 92.1 us a purchase; the SDK had had 72 ms.

`chaos` passed through gateways with `grpc-stream` (8 shards, 30% of its rates), and for 58 s on 4 shards with `grpc`, and with `http` and
`grpc-stream --tls` sent to nodes that the faults hit.
