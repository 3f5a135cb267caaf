# Batching that follows the cluster's size

## Problem

1,002 nodes on one machine committed 31,700 of 60,000 purchases a second, with a median of 3.6 s and 7.8 packets for each commit. The pace, the entry interval and
the relays' threshold were constants for 48 shards. A leader among 334 hears from too few shards in 4 ms to pace, and sends too few frames to use a relay, so it
had a connection to every other leader. [Between machines](scale-out.md#second-round) the same constants made too many packets.

The roofline is the disk: 668 eager replicas at 15,000 to 20,000 syncs a second need 35 to 45 ms for one entry each.

## Design

| What | Rule | At 1,002 nodes |
|---|---|---|
| Longest pace, and the window of the fan-in | Times the host's nodes over 144 | 14 and 28 ms |
| Entry interval | Three paces. A commit that outlasts a pace adds three times the excess, up to the pace's own growth. | 42 to 78 ms |
| Second follower | Four entry intervals, as before | 168 to 250 ms |
| Relay interval | The same factor, or 125 us for each host, up to 10 ms. Acknowledgements and timeouts are multiples of it. | 7 ms |
| Failure detection | Allows for a vote delay of five times the pace's growth, before any is measured | 300 ms until a probe |
| Links above 128 shards | Relays at any rate, without a probe, and no mesh | 8 connections for a leader |
| A busy SDK loop | 2 ms for each 48 shards, up to 8 ms | 8 ms |

With 144 nodes or fewer on one machine, every value is what it was. The factor ignores the core count, because a shortage of CPU time already [stretches the pace](overload.md).
I used the commit latency in place of the sync latency, whose estimate subtracts the scheduling delay.

## The intervals

A quiet machine with 32 vCPUs, 334 shards, 2.8M rows and 10 s, with fixed intervals. Single runs, before log compression and one-round commits. The p99 is that of a typical second after the first.

| Purchases/s | Pace, entry, relay in ms | Relays | p50 | p99 | Follower's sync, ms | Cores |
|--:|---|--:|--:|--:|--:|--:|
| 60,000 | 14, 42, 7 | 4 | 112 | 145 | 8.3 | 17.2 |
| 60,000 | 14, 56, 7 | 4 | 126 | 164 | 2.6 | 15.6 |
| 60,000 | 10, 50, 7 | 4 | 108 | 145 | 1.9 | 17.8 |
| 100,000 | 14, 42, 7 | 4 | 115 | 147 | 8.2 | 20.7 |
| 100,000 | 14, 56, 7 | 2 | 131 | 174 | 1.9 | 17.5 |
| 100,000 | 10, 50, 5 | 2 | 112 | 146 | 3.4 | 20.1 |
| 100,000 | 20, 40, 7 | 4 | 127 | 166 | 3.1 | 18.4 |

On a disk that other jobs also used, entries 42 ms apart gave syncs of 43 ms and a p50 of 186 ms at 60,000/s. With 56 ms, syncs took 4.5 ms and the p50 was 152 ms at 100,000/s. So
the interval follows the commit latency. That rule has no comparison of its own.

## What failed

- **Relays for everything, with the old fallback.** One late segment went directly, which dialled, which made more segments late. The run committed 2,500 a second, and a leader had 779 connections.
  Segments now go again over a substitute, a destination is dialled only after 2 s of silence, and probes start later. The next run passed with 8 connections.
- **That was not enough on the full dataset** at 100,000/s, beside other jobs: 18,300 a second, 769 connections, and outcomes that stayed unknown for more than 10 s. Three timeouts suspend
  all relays, and several other paths still dialled. Now one function admits every dial, two a second while a relay is connected, and relays the frame otherwise. Pings are further apart too.
  The next run committed everything, with a p99 of 768 ms while the disk wrote 400 MB/s. The two runs had different neighbours, and I did not separate the two changes.

## Not done

- Each relay writes to every leader of its host, so it has 340 connections, and the four use 2 cores. Choosing the relay by destination would divide both by four.
- At 10,000 purchases a second the pace averages 3.4 ms, so the disk is saturated and 20 cores are busy. The p99 is still about 200 ms.
- With 48 hosts the relays deliver every 6 ms, so some windows of 4 ms are empty and the pace averages 1.3 ms. A fixed 4 ms saved 6% of the CPU time and no latency.

## After the relays took over the pacing

One run on a shared machine had a p50 of 114 and a p99 of 345 ms, against 98 and 161 before, and we suspected a regression. Back to back on 24 cores, with the full dataset and 60,000 a second for 8 s, ab8bff4 had 116 and 352 ms on 19.4 cores,
and 242fc60 with the same padding and IDs had 165 and 697 ms on 21.4. Both passed. The new p99 is that of the first second (430 ms), and the other seconds had 143 to 197.
