# Stopping a server without an error for its callers

## Problem

A plain HTTP caller without retries got 12,077 exceptions in one rolling restart. A stopping node or gateway closed its port at once, so a load
balancer kept sending it requests until its health checks had failed. Go's `Shutdown` also closes idle HTTP/1 connections, and a client cannot tell
whether a request that crossed that close was executed.

## Options

| Option | Result |
|---|---|
| Let the load balancer retry | It hides refused connections only. A POST that was sent is not repeated. The test sets `retries 0`, so that it cannot pass this way. |
| A `preStop` sleep, as the Kubernetes manifest had | It works only where the orchestrator removes the endpoint first. Removed. |
| Always fail `/readyz` for some seconds | Every `cluster down`, restart and test would wait, with nobody watching the probe. |
| **Fail `/readyz` for 7 s, if it was checked in the last minute** | Chosen. 7 s covers HAProxy's default of three checks at 2 s. |

After that the server closes its port, and answers each further HTTP/1 request with `Connection: close`. It closes the remaining idle connections after 250 ms
without a call, or after 1 s. HTTP/2 gets [two `GOAWAY` frames](bugs/calls-crossed-goaway.md), before and after that wait.

`deploy/haproxy_test.go` runs 16 callers through HAProxy 2.6 during a rolling restart of all nodes and both gateways, with HTTP/1.1 and with HTTP/2 to the gateways, and
once directly to nodes. It requires that every call commits.

### No library sends both frames

| Library | Result |
|---|---|
| net/http of Go 1.26.8 | `serverConn.goAway` sends one frame, with the last stream received, and ignores later calls of itself. No option or hook changes that. |
| `golang.org/x/net/http2` | net/http bundles this code. |
| grpc-go | Not tried. Its own transport serves only gRPC, and this port also has HTTP/1, JSON and pages. |

So `goaway.go` stays.

## Thousands of streams

Of 5,000 streams on one gateway, 905 never finished. There were three causes of waiting:

- The 16 KiB of each open stream came from the 64 MiB pool of the streams' requests. 4,096 streams left no room for any request. They now have their own pool, whose size is the limit.
- A client queues the calls beyond the 1,024 of its connection, and streams never end. The 768th now sends `GOAWAY`, so the client opens another connection. At first the 1,024th did, but Go's client could queue the next call before it read that frame, and did not wake it while the other streams were idle.
- A connection beyond the limit waited in the accept queue without a bound. It is now closed after 1 s.

`BenchmarkManyStreams` measures the case.
