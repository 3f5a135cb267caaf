# Read groups: exact reads of hot rows share one pause

## Problem

The streams of `chaos.yaml` without any fault, on 4 shards: 15% of the purchases timed out after 2 s, and
the median exact read took 1.7 s. No row had more than about 30 readers and rewriters a second, and a commit
took 20 to 25 ms, so no single row looked saturated.

A reader stops new deltas on its row until the pending ones are decided. A stopped purchase still holds its
other rows, whose readers therefore wait too. Multi-leg purchases and route counters connect all hot rows, so
each read pauses all of them: 110 pauses a second of 30 ms each.

## Options

| option | result |
|---|---|
| Strict age order (the start) | 4,624 of 30,114 purchases refused, 3.3 attempts each |
| Phase-fair queues: when one delta or reader is granted, all waiting ones of its mode go too | 4,006 refused, **7.7** attempts. Each key then has its own order, and the disagreements end in wounds. |
| Round priorities up to an epoch on the server | Not built. A reader with a future priority is granted early on an idle key, and is then revoked by an "older" delta. |
| Reads as of a timestamp, without locks | Not strictly serializable; see `commit-protocol.md`. |
| **Ask the client to come back at the next multiple of an interval** | Chosen. The order stays global, because the priority is simply the time of the boundary. |

The loaded development machine made real runs useless for this, so the rest was measured in simulated time
(`TestMixedLoadOnHotRowsFormsNoConvoy`: 1,500 purchases a second on 40 rows, 22 ms per commit, 2 s timeout).
Latencies are those of commits.

| extra stream | strict order | with groups |
|---|---|---|
| 100 exact reads a second | p50 775 ms, 855 of 6,840 calls timed out | p50 27 ms, p99 54 ms |
| 60 read-then-write buyers a second | p50 113 ms, p99 573 ms | p50 27 ms, p99 131 ms |

On 144 real nodes, 8 s of `browse.yaml`, three alternating runs: the purchases' p99 fell from 4,008, 2,896 and 3,222 ms to 50, 55
and 67 ms, and that of the exact reads from 4,041, 2,929 and 3,250 ms to 180, 194 and 230 ms.

## Details and wrong guesses

- The interval was first four times the average prepare-to-decision time. That average is dominated by cold
  rows and never noticed a backlog. It is now three times the time for which reads really stop deltas.
- Intervals are 25 ms times a power of two, so shards that disagree still share boundaries.
- A read is not deferred if no other has stopped deltas on that shard for 250 ms. A lone reader pays nothing.
- Clients with skewed wall clocks form separate groups. That costs pauses, not correctness.
- The price is reader latency: half an interval on average, 200 ms at worst.

## Rewrites in a large cluster

Read-only calls now take [snapshots](snapshot-reads.md), so groups serve transactions that read a hot row and write. `mixed-modes` has 200 of
those a second, and its purchases had a p99 of 654 ms at 200,000 a second. They were rare on each of 48 shards, so many counted as
lone, and each of those was a serial stage for all hot rows. Simulated, at 100,000 purchases a second:

| Change | p99 of purchases, ms | p99 of the readers, ms |
|---|--:|--:|
| The start | 281 | 473 |
| No read is lone | 185 | 354 |
| That, with an interval of at least 200 ms | 71 | 265 |
| That, and reruns join groups too | 69 | 264 |
| That, at 100 and at 400 ms | 68, 71 | 249, 658 |
| At 200 ms, with groups older than the last 50 ms of purchases | 68 | 259 |
| A blocked vote ends loneness, and the interval is at least six vote delays (chosen) | 81 | 198 |

The chosen rule keeps a reader in a quiet cluster undelayed. Real nodes went from 654 to 98 ms. A pause is a drain, a client's turn and a
vote, about 50 ms, so the p99 stays above 50 ms once pauses meet more than 1% of the purchases. With 20 such readers a second it was 37 ms.

## After early commits

[Early commits](early-commit.md) shorten the drain of a pause from two rounds to one. On 144 nodes, `mixed-modes` at 200,000 a second went from a p99 of 85 to 56 ms for its purchases, and from 277 to 161 ms for its
readers (single short runs, with other changes between them). A full run with 0.9 stolen cores had 76 and 269 ms. Simulated time, with 50,000 purchases of 19 ms and 200 readers a second:

| Option | p99 of purchases, ms | p99 of the readers, ms |
|---|--:|--:|
| Before | 63 | 231 |
| Early commits, at the resulting interval of 100 ms (chosen) | 52 | 158 |
| A fixed interval of 50 ms | 53 | 108 |
| A fixed interval of 200 ms | 57 | 252 |
| An interval of at least three vote delays instead of six | 52 | 157 |
| A fetch wounds blocked additions of any age | 55 | 166 |
| No groups | 594 | 2,276 |

No interval brings either to 50 ms. An exact read that leads to a write must stop the row's additions for the slowest pending purchase, the client's round trip, and a round of votes. On real nodes those take about
13 to 24, 6 and 13 ms, and a purchase that arrives at the start of the pause then needs its own 20 ms. The readers also wait for their group. I kept the adaptive interval, because a fixed one of 50 ms hardly exceeds a pause.

A fetch could also return at once the value that the row has if all pending additions commit, and so overlap the wait for them. I did not build it. The hottest row has about 100 pending, and I expect
one of them to be wounded or overtaken in most pauses, each of which would then be repeated.

A stopped purchase could log its prepare during the pause, which would save it a sync. But its vote would then be below the timestamp of the reader that it must follow.

## With two rounds and epochs

Simulated time, 16 shards and 15,000 purchases a second, whose p50 is 23 ms. A cell has the p99 of the purchases, and the p50/p99 of the rewrites, in ms.

| Interval | 100 rewrites a second | 300 |
|---|---|---|
| 25 ms | 76; 57/119 | 222; 126/873 |
| 50 ms | 60; 64/122 | 111; 87/242 |
| 1.5 pauses | 60; 64/122 | 97; 81/166 |
| Three pauses, which is 100 ms (kept) | 55; 72/153 | 80; 91/160 |

On real nodes, two pauses instead of three took the rewrites of `mixed-modes` from 172 to 155 ms, and its purchases from 61 to 67, in one run each. So the interval only moves latency between the two.
Only a shorter pause would help both, such as the projected value above.
