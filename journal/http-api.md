# The HTTP/JSON and gRPC path

## Problem

An application in another language sends one purchase per call. The goal is 40,000 calls a second at p99 <= 50 ms on
144 nodes, with the load generator on the same 32 vCPUs: 800 us of CPU time per purchase in all.

Every figure here comes from a machine that ran other work at a load average of 40 to 100, with about half of its cores
left for the run. CPU times are usable to about 15%. Latencies are not: the Go SDK had a p99 of 334 and 400 ms in the
same runs. **The latency goal is therefore not shown by them.** The section on the generator's HTTP/2 client has later runs on an idle machine.

## Design

A node decodes the call with Connect and forwards it through an SDK client, which it opens on first use. Routing,
retries, `refused` against `unknown`, and priorities thus exist once. A read-then-write transaction keeps its state in a
token that the caller carries, so a node holds no session that could leak or pin a caller to it.

Connect's defaults that had to change: its JSON codec ignores unknown fields and omits zeros; it has no size limit; and
with gzip a small body can be a large message. A `put` has a text field besides the bytes field, because JSON would
otherwise decode `"test"` as base64 without an error.

## Where the time goes

Two shards, 7,000 purchases a second into one follower, CPU time per call:

| | Node | Generator with Connect's client | Generator that writes the protocol itself |
|---|---|---|---|
| HTTP/JSON | 190 to 250 us | 333 us | 218 us (93 to 101 us at 40,000 a second) |
| gRPC | 230 to 305 us | 205 to 295 us | 75 to 109 us (47 to 48 us at 40,000 a second) |

The first guess was that JSON decoding dominates. It is 17% of the node's profile. System calls take 25%, and the
scheduler 11%. gRPC costs the node as much as JSON, although its decoding is 4%: net/http passes each HTTP/2 frame
through channels, reads it with two system calls, and flushes up to three times for one response.

The largest single cost was the generator. It now formats HTTP/1.1 requests and HTTP/2 frames itself, as `wrk` and
`h2load` do. The server's tests and the Node.js example still use ordinary clients.

## The generator's HTTP/2 client by itself

Commit 4cecf77 on an idle machine with 32 vCPUs, 144 nodes, three alternating runs, all with the verdict `pass`. The workload is
`crush.yaml` for 10 s with `dataset: {trains: 2000, wallets: 1000000}`, run with `--protocol grpc --api-nodes 12` and
`--rate-scale` 0.5 or 1. The variant replaces `grpc.go` by `connect.NewClient` with `WithGRPC`, without compression, over one
unencrypted HTTP/2 connection of `net/http` for each node.

| calls/s | client | generator us | all processes us | p50 ms | p99 ms |
|--:|---|---|---|---|---|
| 20,000 | hand-written | 101, 98, 99 | 1,125, 1,017, 1,011 | 27, 25, 25 | 697*, 34, 35 |
| 20,000 | Connect | 224, 222, 218 | 1,169, 1,169, 1,159 | 27, 24, 24 | 88*, 42, 38 |
| 40,000 | hand-written | 64, 64, 63 | 608, 617, 614 | 26, 26, 25 | 46, 41, 40 |
| 40,000 | Connect | 191, 180, 180 | 645, 654, 648 | 128, 35, 40 | 435, 255, 315 |

\* The machine's first two runs, with 15 and 10 s of steal time. The first pair at 40,000 had 7 and 5 s, and the others at most 1 s.

The hand-written client stays. With Connect's, the generator takes 7.2 cores instead of 2.5 at 40,000 a second, and the p99 is
that of the generator rather than of the cluster. These runs meet the latency goal for gRPC.

## Options for gRPC

CPU time of the node per call, in three alternating runs:

| Option | Runs | Result |
|---|---|---|
| net/http as it is | 297, 249, 265 us | |
| A read buffer, and writes delayed by 0.5 ms while a connection has 4 or more calls (`batchconn`) | 244, 215, 238 us | Kept: 14% less, and a lone call is not delayed |
| That, and no `Flush` after the message | 228, 244, 231 us | No gain; dropped |

Not built: grpc-go for HTTP/2 connections, which would need a second copy of the access checks and limits; and a
dedicated JSON parser for `Commit`, which could save at most that 17%.

## On 144 nodes

`puckett run --protocol P --api-nodes N`, with the crush stream at 40,000 a second for 12 s on 1.8M rows:

| Path | Nodes that receive calls | CPU time per commit | Committed per second |
|---|---|---|---|
| Go SDK | | 354, 234 us | 39,873; 39,851 |
| HTTP/JSON, first version | 6 | 705 us | 24,845 |
| gRPC, first version | 6 | 773 us | 26,363 |
| HTTP/JSON | 6; 12; 12 | 585, 493, 543 us | 32,999; 31,772; 25,673 |
| gRPC | 6; 12; 12 | 503, 426, 412 us | 39,734; 38,773; 36,735 |
| HTTP/JSON | 144 | 4,636 us | 2,527 |
| gRPC | 144 | 3,321 us | 5,465 |
| HTTP/JSON, at most 4,096 calls in flight | 12 | 524 us | 39,916, with all committed and a p99 of 369 ms |
| HTTP/JSON, the same | 144 | 882 us | 28,823 |
| gRPC, the same | 144 | 842 us | 28,502 |
| HTTP/JSON, the same, 20,000 offered | 144 | 1,249 us | 17,878 |

At 410 to 590 us, 40,000 a second need 17 to 24 cores. The runs got 14 to 21, and most of them queued.

With all 144 nodes receiving calls, each has its own connection to each leader and nothing is batched. With up to 1,000
calls in flight for each node, the starved cluster collapsed: shards became `unavailable`, probably because the
goroutines of the calls delay the event loop of the same process. That HTTP/JSON run ended with 300,674 unknown outcomes
and the verdict `fail`. Its output was filtered, so the violated promise is not recorded. It may be the 10 s limit on
resolution, since the generator was 49 s behind, but two smaller runs did not reproduce it: one passed, and one was
interrupted at its timeout.

With 4,096 calls in flight in all, the same runs pass, at about 1.7 times the cost of 12 receiving nodes. That limit is
in the generator. The collapse has [since been fixed](bugs/unary-overload-collapsed-cluster.md).

## TLS

One pair of runs through the SDK: 234 us per commit without TLS, and 295 us with it.

`api-streams.md` continues this with streams and gateways. It also replaced the generator's goroutine for each call, and `batchconn` is now only in the server.
