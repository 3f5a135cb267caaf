# Descriptors

## Problem

Under a limit of 1,024 descriptors, 1,100 idle HTTP connections ended a node: its next checkpoint failed with EMFILE.
`TestIdleConnectionsDoNotExhaustDescriptors` found the same on the binary port, before and after the handshake. Each port
had a fixed limit (4,096, 1,024 and 16,384), and none knew the limit of the process.

## Options

None was measured; they differ in what they guarantee.

| option | result |
|---|---|
| Shorter idle timeouts | A burst still takes every descriptor until the timeout. |
| Retry EMFILE only | The node survives, but connections can stall its disk and block its peers indefinitely. Kept for shortages that the node does not cause, such as ENFILE. |
| `netutil.LimitListener` | Protects the disk, but idle connections then exclude new clients and health checks. |
| Divide the limit, and evict the longest idle connection (chosen) | Protects both. |

## Details

- **The log had to be bounded first.** It kept every segment open. A frame takes at least 4 KiB, so 128 MiB of small
  retained entries can be hundreds of segments, and no reserve follows from the tuning. It now keeps only the current
  segment and the next one open, and the background task opens a recycled one.
- **Pebble** would cache 1,000 open tables. It gets 64 plus a quarter of the surplus, up to that number.
- **Eviction needs a grace period.** If the oldest pending handshake were always evicted, a burst of TLS handshakes larger
  than the limit could evict its own members and complete none. A connection that has sent nothing gets 20 ms, any other
  1 s, and the rest wait in the listen queue.
- **A completed handshake still counts** until the event loop has adopted it. Otherwise a loop that waits for the disk
  would let them accumulate without limit.
- **No list in order of use.** It would need a lock for each request. A connection stores its last activity in an atomic,
  and only an accept at the limit scans for the oldest.

## Current behaviour in brief

With a limit of 1,024 descriptors and 6 nodes, a node accepts 311 HTTP connections, 234 of the Go SDK, and 77 handshakes on the binary port.
