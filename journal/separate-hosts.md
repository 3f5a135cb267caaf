# Separate hosts and bad links on one machine

## Problem

Every local run used one proposal in flight, Unix sockets and no relay between hosts. Real clusters use eight, TCP and TLS. An admission bug that
refused 21% of all purchases on twelve servers therefore never showed in a test. Packet loss and narrow links could not be injected at all.

## Options

| Option | Result |
|---|---|
| Network namespaces with netem | The most faithful. It needs root and a kernel module, and the test kernel lacks netem. Not built. |
| A proxy process for each host | It adds two socket hops to every message, and nodes must dial other addresses than the cluster file has. Not built. |
| Add to the delay in a frame's header, as `delay` did | The receiver handles a relay's acknowledgement on arrival, and only holds the messages. So no injected delay ever reached a segment timeout or the liveness check, and a health model that reads those would be tested against nothing. Removed. |
| **Hold the frames of each connection at the faulty node** | Chosen. Everything above the socket sees the delay, and a late write blocks those behind it as in TCP. It costs the faulty node a timer for each write. |

The workload's own round trip stays in the header, because it is part of every benchmark, and there it costs no extra wake-up.

## What the model has and lacks

- A lost packet costs a round trip, and if it is the last of its write also the time until the next write, at most 200 ms. That time is in the future, so the
  time since the previous write stands for it. A lost retransmission costs 200 ms, doubling. There is no congestion window, so loss does not limit the throughput.
- The processes of a target share one limit on bandwidth through 16 bytes of a mapped file. Dividing it evenly would be wrong, since a relay carries most of a host's traffic.
  Connections reserve 16 KiB at a time. With one queue for all, a state transfer's backlog would delay each heartbeat, which TCP's windows prevent.
- Dials, handshakes and the HTTP port are not slowed.
- The hosts share the cores, the memory and the disk. Budgets that depend on the ratio of nodes to cores therefore still count the whole machine.
