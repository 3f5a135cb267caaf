# When a Node.js or Python request leaves its server

## Problem

Calls and watches had different timers, and each was wrong in one direction. A call waited to its deadline once the headers
had arrived. A watch abandoned an update that was still arriving, followed every move of the pool into an outage, and never
left a gateway that sent only stale heartbeats.

## Rule

With R as a third of the timeout:

1. A request is *silent* after R without a byte of its response, or of an incomplete message behind which it may be queued.
   A watch that has delivered gets a heartbeat interval more.
2. A silent or refused request that has delivered nothing is cancelled, and the pool moves.
3. A watch that has delivered keeps its stream and its connection. While it is silent, or staler than R, it opens a candidate
   at another server. It switches if the candidate's first update is fresh, or if its own stream is silent.

Rule 3 resolves a conflict: from one gateway, a partition and an outage of the shard look alike. A move ends the first, and in the
second it loses the heartbeats.

## Silence in Python

gRPC shows no byte of an incomplete message. These options were tried with grpcio 1.83, a ping after 0.5 s, and a timeout of 1 s:

| Options | 900 KB at 150 KB/s | The same, stopped after 2.7 s |
|---|---|---|
| `keepalive_timeout_ms` | Received | Not detected in 8 s |
| Also `ping_timeout_ms` | Fails after 1.1 s: the ping that sizes the window waits behind the data | Fails after 1.1 s |
| Also `bdp_probe=0` (chosen) | Received | Detected at 4.1 s |

The first was the wrong guess. Without the probe the window is fixed. Eight concurrent scans of 900 KB with a round trip of 50 ms took
91 to 128 ms before, 179 to 183 ms with 4 MiB, and 92 to 103 ms with the chosen 16 MiB.

Two designs were rejected without a run. A second request beside a slow one would halve its bandwidth. A channel for each timeout would put
a dial into a short call. So the keepalive uses the client's timeout, and cannot see a response that stops behind a proxy which answers pings.

## Cost

Medians in ms of three alternating runs through a gateway, on a busy machine:

| | Before | After |
|---|---|---|
| Python, read of one key | 4.9, 3.9, 3.6 | 4.1, 3.4, 3.6 |
| Python, scan of 900 KB | 16.7, 12.5, 10.5 | 11.6, 11.0, 11.3 |
| Node.js, read of one key | 5.2, 3.7, 4.0 | 3.8, 3.7, 3.8 |
| Node.js, scan of 900 KB | 21.4, 14.3, 15.8 | 15.3, 15.5, 15.2 |

## Current behaviour in brief

A client tries the other servers before it returns to one that it has left.
