# Transport: one epoll loop, and how it blocks

## Problem

With 144 processes on 32 virtual CPUs, a wake-up costs more than the work that it triggers. In a
profile of the transport alone, the three top symbols were in the kernel's wake-up and timer paths
(`_raw_spin_unlock_irqrestore`, `finish_task_switch`, `_raw_spin_unlock_irq`: about a third of the
processes' samples). The transport must add no wake-up of its own, and an idle cluster must cost
almost nothing.

## Method

- **Mesh**: `go run ./internal/net/transport/meshbench`. 144 processes exchange the messages of 250,000
  purchases a second at a fixed 2 ms pace with a 1 ms injected round trip. No disk, no transactions.
- **Crush**: `puckett run` of the crush stream for 4 or 5 s on 144 nodes, with 2,000 trains and
  1,000,000 wallets to shorten loading.

All runs shared the machine with compilers and tests (load average 20 to 140), the later ones at
`nice -n -10`. Counts of packets and
context switches repeat well. CPU times vary by 30% or more, and latencies by far more.

## How to block

Commit 81bfb55 selects these with the variable `PUCKETT_WAIT`. Mesh, every run:

| way to block | cores | context switches/s | idle: cores, switches/s |
|---|---|---|---|
| ordinary `epoll_pwait2` system call | 18.1, 18.7 | 456k, 474k | 2.22, 30,064 |
| raw system call, keeping the P | 14.5, 12.6, 11.4, 14.0 | 145k, 122k, 196k, 187k | 2.88, 29,690 |
| park in Go's network poller, with a timerfd | 13.2, 14.8, 13.3, 10.0 | 112k, 118k, 167k, 162k | 0.31, 2,199 |
| **raw up to 3 ms, otherwise park** | 14.5, 14.3, 10.0, 14.4 | 119k, 121k, 167k, 157k | 0.28, 2,323 |
| goroutines per connection | 23.2 | 798k | not measured |

In rows with four figures, the last two are from a later series that achieved more iterations. "Idle" is
one heartbeat per 100 ms.

- An ordinary system call wakes `sysmon`, which polls every 20 us and hands the P to another thread.
  That quadruples the context switches.
- A raw wait keeps the P running, so `sysmon` never sleeps and sends a preemption signal every 10 ms:
  200 context switches a second per process, busy or idle.
- Parking lets `sysmon` sleep. Go's timers have millisecond resolution and wake it, so the timeout is a
  timerfd, rearmed only when the deadline moves earlier. The runtime watches an outer epoll set in
  which only the awaited scope is enabled; otherwise every packet would wake a pacing leader.
- Under load, raw, parked and mixed waits cannot be told apart by CPU time. Crush at 120,000/s gave
  129 and 128 us per purchase raw, 139 parked, 143 and 140 mixed; at 160,000/s, 118, 105 and 109.

The mixed form is kept: it is idle like parking, and a busy relay does not depend on the network
poller that it shares with its node's loop.

**A wrong guess.** Parking looked free of risk. But a goroutine that resumes from the network poller
does not wake `sysmon`, so while it runs nobody polls for the other goroutines, and nothing preempts
it. Two of the first five mesh runs that parked had stalls of over 50 ms (42,009 and 54,141 relay
fallbacks). The waiter now parks after 6 ms of raw waits, and makes one ordinary system call if it has
not parked for 20 ms. The next ten runs had no fallback. The cause was read from the runtime's source,
not isolated, and the relay got its own P in the same change.

## Goroutine per connection

`--tune use_goroutine_poller=true`, or `-goroutines` for the mesh. In three alternating mesh runs it took 19.0,
19.9 and 18.3 cores with a one-way p99 of 29 to 41 ms, against 12.1, 12.0 and 12.4 cores and 4.1 to 4.7 ms for
epoll. Crush collapsed into retries in all three
runs (120,000/s twice, 160,000/s once): p99 6.1 to 7.5 s, 338 to 572 us and 6 to 9 context switches per
committed purchase, against 0.6 to 0.9 switches in the epoll runs that kept up. It remains for systems
other than Linux.

## Injected latency

The sender stamps each frame with `CLOCK_MONOTONIC` and a delay, and the receiver holds it. A frame that
waited in a socket for longer than its delay, as most do at a paced leader, costs nothing. While a frame
is held for less than the minimum latency, the receiver does not listen to sockets, because nothing sent
later can be due earlier. Clocks count as shared only with equal boot IDs and on one IP address, since
cloned virtual machines share a boot ID; otherwise the delay runs from arrival.

A follower still wakes twice per batch, on arrival and when it is due. Mesh with a round trip of 0 took
9.5 and 8.3 cores and 98k switches/s, against 10.0 and 14.4 cores and about 160k with 1 ms. Benchmarks with
injected latency therefore overstate the CPU cost.

Rejected without building: `TCP_TX_DELAY` (needs the `fq` queueing discipline, which loopback lacks), and
putting the whole round trip on one direction (halves the timers, but delivers earlier than specified).

An injected partition drops frames and leaves connections up. Breaking them would turn a one-way
partition into a two-way one, and would give the protocol a hint that real partitions do not.

## Dead connections

Heartbeats on 55,000 connections (1,000 nodes) would not be idle. `TCP_USER_TIMEOUT` of 2 s costs nothing
until data is unacknowledged, and ends before TCP's backoff exceeds a second. Dials then time out after
1 s. Two nodes in network namespaces, one message per 50 ms, cut at the bridge:

| partition, s | 0.7 | 1.6 | 2.5 | 4.3 | 7.1 | 16.6 | 33.4 |
|---|--:|--:|--:|--:|--:|--:|--:|
| first message after healing, ms | 786 | 665 | 759 | 985 | 196 | 774 | 95 |

The same timeout closes a connection whose peer has not read for 2 s with full buffers. Systems other than
Linux have only TCP's own timeouts.

## One connection per pair

Refusing one of two simultaneous dials during the handshake has a race in which each end keeps a different
connection, and blocks a pair that can dial in one direction only. Both are accepted instead; the one from
the higher address is retired by a goodbye frame in each direction, without loss. The test for this found a
bug: with TLS, the goodbye was written before the session had moved from the socket to memory, which broke
both connections (`TestSimultaneousDialsLeaveOneConnectionAndLoseNothing`).

## Congestion control

This kernel (6.18) defaults to BBR, which paces with timers, so connections within a host used to ask for Reno. On a busy
machine the mesh took 12.1 and 13.0 cores with BBR, and 10.0 and 14.4 with Reno, which showed nothing.

Measured again at 4cecf77 on an idle machine with 32 vCPUs, in alternating runs. The BBR variant omits the `TCP_CONGESTION` call.

| | Reno | BBR |
|---|---|---|
| `meshbench -duration 4s`, cores | 9.57, 8.95, 9.36 | 9.88, 8.93, 9.12 |
| the same, one-way p99 in ms | 3.93, 3.87, 3.90 | 3.95, 3.85, 3.86 |
| `puckett run workloads/crush.yaml --rate-scale 6.25 --duration 20s`, CPU us a purchase | 78.7, 73.2, 73.6, 72.2 | 73.3, 71.8, 72.4, 72.8 |
| the same, p99 in ms | 39.8, 36.5, 38.6, 36.1 | 36.1, 34.8, 40.7, 37.0 |

Reno gains nothing, here or between hosts ([scale-out.md](scale-out.md)). The setting is removed, and all connections use the
system's default.

## TLS

The handshake runs in a goroutine, and `crypto/tls` then works on memory inside the loop. In a system-wide
profile of crush at a steady 120,000/s, encryption and decryption were 5.3% of the samples of Puckett's
processes; the AES-GCM assembly was 1.1%, and the rest was per-record overhead. That run had a p99 of 54 to
73 ms in its steady seconds, and a plaintext run 58 to 69 ms. It cost 147 us per purchase, against 156.

All four TLS runs began badly: the three short ones never recovered (p99 3.0 to 6.3 s), and the long one
took three seconds. The mesh is dialed when load begins, which is up to 2,256 handshakes. Plaintext runs of
the same minutes also began badly, so the share of the handshakes is unknown. Dialing the preferred
leaders ahead of load is untried.

## Descriptor table

Linux doubles a multithreaded process's descriptor table with an RCU grace period. A loop of `dup` calls
measured 25 to 48 ms for each doubling, which would stall the loop while the mesh is dialed. A node grows its
table once at start, in the background. The effect on a cluster was not measured.

## Current behaviour in brief

**A silent connection.** A node or relay answers all input within a second, if necessary with an empty frame. A sender that reads nothing for 5 to 6 s dials again.
[Idle connections](bugs/idle-silent-connections.md) are checked too.
