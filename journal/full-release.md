# A full release

## Problem

`full-release` has availability reads, holds on rows that sell out, purchases, exact reads and an audit, with TLS, a continuous backup and two feed consumers.
At 242fc60 its p99 was 88 ms for checkouts, 59 for availability and 204 for exact reads, against targets of 50, 20 and 150. With one stolen core it was 212, 150 and 653.

[The barrier](barrier.md), [availability reads](availability-reads.md) and [the audit](audit-cost.md) have their own entries. This one has what was left after them.

## The generator was saturated

In one run, availability reads and purchases both had a p99 of about 240 ms, while the coordinators' was 113. A trace of the SDK's two loops showed that they never slept, and that an
iteration took 15 to 30 ms. The worker count took each call for one request, but an availability read sends one for each leg. It now counts them, which gives three loops.

## Exact reads turned an overload into a collapse

At twice the rates, purchases timed out while 12 cores were idle. A barrier read had 500 ms for everything, and then took locks. Under overload its rows' writers take longer than
that, so nearly every read locked a hot row, which stopped that row's buyers, which slowed the writers further.

Simulated time: 5,000 holds a second on 600 rows that sell out, 1,000 additions a second to route counters, and 100 exact reads of both. Cells are the p99 in ms of the holds, and of the additions.

| | Commits of 190 ms | Commits of 390 ms |
|---|--:|--:|
| No exact reads | 941, 263 | 2,074, 492 |
| The start | 1,804, 1,828 | 3,003, 3,003 |
| The deferral timeout is four vote delays without the cap of 100 ms, and the barrier's follows its advance round | 1,834, 2,296 | 3,003, 3,003 |
| The rows may take half of the read's timeout, and a timeout leads to another barrier | 1,126, 589 | 3,001, 3,002 |
| The release may take as long (chosen) | 1,108, 582 | 3,000, 1,379 |

My first guess, in the third row, was the deferral timeout. It gained nothing here, where only commits are slow. It stays for slow clients, which real overloads have.
Separate barriers for repeated reads changed little, and were removed. With commits of 20 to 70 ms, the reads cost the buyers nothing measurable, before or after.

The price is that a read waits half of its timeout, instead of 500 ms, for a leader that fails during the last round. In the right column most reads time out, and some still take locks.

## Expiries passed the drain

The second with the first expiries had a checkout p99 of 262 ms, between seconds of 47 and 77, while other purchases stayed at 48. An expiry was marked as pinned to another shard, only because it has no client
that could follow a redirect. Pinned additions pass a [drain](escrow-drain.md) for four commit times, and so the row's buyers waited that long for their rejections.

Simulated time, with 12,000 holds a second and commits of 16 ms. Cells are the p99 in ms.

| Change | That second | All holds | Confirmations and releases |
|---|--:|--:|--:|
| The start | 73 | 55 | 59 |
| Drains stop expiries (chosen) | 55 | 50 | 55 |
| Drains stop every pinned addition without reads | 56 | 50 | 51 |
| Pinned additions pass for one commit time | 62 | 52 | 55 |
| Drains stop expiries, and begin at once | 53 | 49 | 62 |

The third and fourth rows would bring back drains that wait for each other.

## Two drains waited for each other

A mix that I had not tuned to had checkout seconds of 500 to 900 ms: 15,000 holds a second on 300 rows with a Zipf exponent of 1.3, of which 80% return their seats, at a round trip of 3 to 4 ms.
I blamed its 3,000 exact reads a second, but it was as slow without them. The delays equalled the longest drain, 16 commit times.

Two returns of several legs each held the row whose drain stopped the other. A waiter wounds only younger holders, and both were older than every waiter, because they had been queued in an earlier drain.

Simulated time, with three seeds. Cells are the holds' p99 in ms.

| Change | p99 |
|---|--:|
| The start | 197, 879, 372 |
| A return that is older than the oldest waiter passes the drain | 906, 897, 897 |
| A drain wounds returns of any age | 578, 620, 578 |
| Only a strict drain does (chosen) | 197, 282, 372 |

On real nodes that mix only went from a p99 of 727 to 627 ms (single runs), and 14% of its exact reads still time out behind the slow writers. So this cycle is real, but it is not the main cause there.
It was [chains of buyers with several scarce legs](sold-out-rows.md).

## Results

Three full-length runs of commit 8a40b80, on 144 nodes and an otherwise idle machine, with 20 busy cores. Cells are the p99 in ms. No call was refused.

| Stolen cores | Checkouts | Their worst second | Availability | Purchases | Exact reads | The audit takes |
|--:|--:|--:|--:|--:|--:|--:|
| 0.01 | 57 | 93 | 17 | 34 | 81 | 28 s |
| 0.02 | 59 | 145 | 18 | 35 | 87 | 29 s |
| 0.60 | 84 | 171 | 31 | 54 | 141 | 38 s |

The worst second is always the one in which the first holds expire and the audit opens. The checkouts miss their 50 ms. The rest is from commit 387e104:

- Beside a process that took one core, one run had 64, 19 and 93 ms for checkouts, availability and exact reads. That worst second had 449 ms, and no other more than 76.
- The first 9 s at twice the rates had 117, 64 and 336 ms, and were still rising. Every call was answered.
- In three runs of `release-zone-return`, one of them at the earlier commit, no call was refused. The lowest second after the return committed 99, 98 and 99% of its purchases.

## What limited it then

[Sold-out rows](sold-out-rows.md) continues with the first point.

- **More than half of the checkouts are rejections,** which take two rounds: 25 ms in that simulation, against 16. One that meets an undecided return of seats is also redirected, and waits for its decision.
  So the checkouts' p99 is 1.3 to 1.7 times that of plain purchases.
- **CPU time.** Three quarters of the rates kept 21 of 24 cores busy. The profile is flat: the kernel has 35%, and no function of the store has 4%.
- **The relays wait for a core.** At that load a relay ran for 0.24 s of each second, and waited 0.6 s in the run queue, so its rounds took 4 to 7 ms.

I changed the scheduling every 3 s within one run, four times for each setting. Cells are the median of the seconds' p99 in ms, on 24 cores with 0.8 stolen.

| Setting | Availability | Purchases | Checkouts |
|---|--:|--:|--:|
| Default | 74 | 92 | 123 |
| A late round of the relay stretches the pace | 79 | 103 | 144 |
| `SCHED_BATCH` for the nodes, so that a woken leader preempts nothing | 64 | 82 | 110 |
| Both | 59 | 85 | 104 |

An earlier run gave `SCHED_BATCH` a similar gain, as it did a higher `nice` value for all nodes but the relays. Neither is adopted: they were not measured on
an unsaturated machine, nor on servers where the nodes compete with other programs.
