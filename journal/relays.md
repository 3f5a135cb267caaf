# Relays for messages between shards

## Problem

48 leaders form 2,256 directed links. With the transport alone, at a 2 ms pace and the messages of 250,000
purchases a second, they made 907,000 writes a second and took 21.5 cores. Between machines the limit is
about 70,000 packets a second each. `journal/transport.md` describes the two benchmarks and their noise.

## Design

A leader sends all its frames for other shards to one relay on its host. The relay passes each to its
destination, or to a relay on the destination's host, at most once per millisecond and next hop. Relays are
followers, one per 24 leaders of a host, each with two substitutes in the other zones. A relay has its own
goroutine, P, epoll set and connections.

| question | chosen | not chosen, by reasoning |
|---|---|---|
| Who acknowledges? | The destination, in the header of its own next frame or after 10 ms. | The relay: it cannot see a partition at the destination, or its own next hop failing. |
| Hops between hosts | Two, so that the packets of a host grow with the number of hosts. | One: 40 remote packets per cycle and host on 6 machines, instead of 5. |
| Is the relay or the destination at fault? | The relay, only if it has delivered no later segment to anybody. | Always the relay: one paused leader would evict every relay. |
| When is a route used? | After an empty probe is acknowledged over it. Until then data goes directly. | Trying it with data: a paused relay would delay messages by 50 ms every 2 s. |
| Duplicates | Delivered; the commit protocol tolerates them. | Filtering: more state, for traffic that exists only after a failure. |
| Low load | Direct below 2,000 frames a second per leader, and below 12 shards. | The thresholds are estimates, not tuned. |

Unacknowledged segments go out directly as soon as the connection to the relay breaks, and otherwise after
50 ms. Partitions are checked at the source, at each relay and at the destination. Injected latency is drawn
once, at the source, and runs from the last relay. At first it overlapped the waits in the relays of one
host, which flattered relayed frames by up to its whole length: the figures below were measured that way.

[Larger clusters](cluster-size.md) and [separate machines](scale-out.md#second-round) have since changed the intervals, the timeout and the fallback.

## Results

Mesh benchmark, alternating runs of 1.5 s:

| route | writes/s | cores | one-way p50, ms | p99, ms |
|---|---|---|---|---|
| direct (`-direct`) | 978k, 964k, 968k | 18.9, 19.8, 19.1 | 1.6, 1.7, 1.7 | 3.9, 4.4, 4.3 |
| two relays | 177k, 177k, 181k | 12.1, 12.0, 12.4 | 2.5, 2.5, 2.5 | 4.7, 4.5, 4.1 |
| two hops, six loopback hosts (`-hosts 6`, one run) | 171k | 12.8 | 2.8 | 5.0 |

With 999 processes (`-shards 333 -rate 20000 -pace 20ms -duration 10s`, one run) the mesh took 13.5 cores and
254k writes a second with no fallback. One-way p50 was 11 ms, but p99 was 1.6 s, probably because the run
includes dialing 55,000 pairs; that was not isolated. Every pair of leaders still gets a direct connection,
which carries its data until the probe succeeds, so start-up work grows with the square of the shard count.

Crush, every run of two alternating series. Packets are the nodes' writes per committed purchase. A run
marked * fell into retries, which inflates its costs.

| route | rate | CPU us per purchase | packets | p50 ms | p99 ms |
|---|---|---|---|---|---|
| direct | 120,000/s | 169, 155 | 3.4, 3.7 | 32, 29 | 141, 106 |
| two relays, 1 ms | 120,000/s | 154, 211* | 0.95, 1.3* | 34, 2,185* | 710, 5,452* |
| two relays, 2 ms | 120,000/s | 131, 119 | 0.57, 0.76 | 311, 32 | 1,141, 270 |
| direct | 160,000/s | 172* | 1.0* | 1,140* | 4,188* |
| two relays, 1 ms | 160,000/s | 109, 148 | 0.65, 0.55 | 47, 697 | 588, 2,041 |
| two relays, 2 ms | 160,000/s | 111 | 0.52 | 33 | 518 |
| one relay, 1 ms | 160,000/s | 110 | 0.46 | 202 | 1,047 |

Relays cut packets by about three quarters, and the runs at 120,000/s that did not collapse cost 119 to
154 us per purchase against 155 and 169. They are therefore the default, and
`disable_relays=true` is the switch. **The latency comparison is open**: direct links had the better p99 in
the first series. In a third series of 8 s runs both direct runs and two of four relayed runs collapsed, so
other work on the machine decided the outcome; no relay was suspended in any of them. The interval stays at
1 ms, because 2 ms adds up to a millisecond to each of a purchase's two hops for an uncertain gain.

On a quiet machine at 250,000 a second (one run each), direct links cost 96 us per purchase with a p50 of 37 ms, and
relays 83 us and 30 ms. At 40,000 a second direct links had the lower p50, 21 against 25 ms, for 8% more CPU time.

The comparison at 40,000 a second was repeated in `commit-path-cost.md`.

## What failed

The first timeout was a fixed 50 ms, and a source with no unsuspended relay went direct. In two runs on a
starved machine the leaders sent 1.5 and 1.8 packets per commit instead of 0.2: the costliest mode, when CPU
time was scarcest. The timeout is now twice the decaying peak delay (50 to 800 ms), and a source always
probes some relay. Later collapsed runs with epoll sent 0.4 to 0.8. The comparison is not
controlled: those two runs also tried other ways to block.

## Direct links as a fallback kept a network congested

A link used to go directly until a probe had passed over its route: at the start, after a timeout, and after each change of relays. On three servers at 70,000 a second, a bulk load made some segments late.
The direct packets then made all of them late, relays were suspended in turn, and the p99 stayed at 280 to 620 ms for 16 s.

Links now start on their route, and move to a substitute relay with their unacknowledged segments. A suspended relay is probed apart from the links. Between hosts a link goes directly only after 2 s without
an acknowledgement. Within a host it still does so at its first timeout, since a partition can separate a relay from one node. The connections that leaders opened to each other at the start were removed.

A first version lost the acknowledgements of a node that sent nothing else, because it never learned that its own relay had failed. Its test ended at the switch to the substitute, and failed only once, under the race detector.
An acknowledgement is now itself acknowledged unless its route has delivered recently. Such a node also blamed its own relay for every timeout, so both relays of a route are now suspended if neither is known to work.

Starvation of the relay's process, described in [pacing](pacing.md#wrong-guesses), may have been a second cause of that run. The two fixes were not measured apart.

## A slow relay

A relay that was slow, but never silent for a whole timeout, was kept. One follower that ran for 10 ms of each 100 raised the cluster's p99 from 28 to 399 ms.

| Who judges | Price |
|---|---|
| Each source, from its acknowledgements | They include the destination's own delay, and say nothing about a substitute. |
| Each source probes all candidates | On 12 hosts, 17,000 probes a second by calculation, and connections between all 36 relays. Sources can disagree. |
| Each node chooses its own relay, and announces it | Two relays that share a group each have half the queue, so they halve its [epochs](epochs.md) and double its syncs. |
| **The members of a group report, and one report suffices** | Two flags in each frame. One member with a bad link moves all to a substitute, which is as good. |

Only the last was built. A node probes its relay about 13 times a second, and the substitutes only while that takes 5 ms or another relay is in use. The comparison and its damping are those of the
[health model](health-model.md). With 80 ms of delay at a relay, the tests see the change after about a second.

- The answer to a probe waits for its node's turn, which an idle substitute's does not. So it carries that wait, and the node subtracts it.
- The first version let a substitute's answer carry a pace. That would have started extra epochs exactly when the host is busy.
- Probes have their own timer. A closed loop sends just after its slow relay has run, so probes that followed the messages would miss its pauses.
- On a host whose processes all pause, the phases differ, and some members report their relay in vain. That costs one repetition of the segments in flight.

## Late is not lost

A segment's timeout suspended each relay that had delivered no later segment. Behind a narrow link that is always true, so the sources repeated their windows over one substitute after another, into the same queue.
A relay is now suspended only if no acknowledgement at all has come through it for the timeout, and a client's path likewise.

Twelve loopback hosts at 30,000 purchases a second, with 1.5 MB/s at one host for 9 s, on a busy machine, one run each. Before, every second of the fault had timeouts, the leaders' transfers timed out too, and 25,000
purchases were refused. Afterwards the leaders left, the p99 was back at 50 ms after 2 s, and 450 were refused.

## A cold start

A relay whose process did not listen yet, or whose handshakes took 300 ms, was suspended for 2 s. Until it has delivered a segment, that time now doubles from 125 ms.
A longer first timeout was rejected: a new leader has used no relay either, and cannot tell a paused one from a slow handshake. So the first load still logs several hundred short suspensions.

## A leader zone

Three regions 30 ms apart, 100,000 purchases a second, 0.03 cores stolen. A coordinator took 93 ms on average, of which 63 are the two replications. An epoch lasted 22 ms instead of 7, so each of the two entries waited 7.4 ms,
and each hop through a relay about 5 ms. The machine's budget of writes was divided among three hosts with 16 leaders each, but one host had all 48. Three relays instead of one gave a p99 of 114 instead of 119 ms by themselves.
With `leader_zone`, a host now expects all its nodes to lead, for its pace and for its number of relays.

The p99 then fell from 119 to 91 ms, and an entry waited 2.4 ms (0.01 stolen; up to 103 ms in a run with 1.0). The shorter epochs and the relays cost 149 instead of 84 us of CPU time a purchase, on a machine that is still half idle.

## Current behaviour in brief

**Relays.** From 12 shards, a leader sends its messages for other shards through a *relay*: a goroutine in a follower's process on the same host, which merges them by destination. A host has one relay for
every 64 nodes. A busy Go client on another machine [uses the relays too](client-relays.md). Raft's messages go directly, and one user's processes on one machine use Unix sockets.
