# Finding the strict order without hints

## Problem

The tester's clients sent the highest timestamp that they had seen as `min_timestamp`. Timestamps then followed real
time, so sorting by them was the whole search. The claim was that the hint "only advances clocks". But a backup is
the transactions up to a timestamp, so the hint also repaired backups, and the tester passed a protocol that was
wrong for every other client ([cuts.md](cuts.md)). Without the hint only Porcupine could find an order, for a few
hundred calls, and those runs took no backups.

Without hints the timestamps are still a serial order. They disagree with real time between unrelated keys, between
additions that were undecided together, and between such an addition and a bounds read or a rejection.

## Options

| option | why it was or was not taken |
|---|---|
| Topological sort of real time and the per-key order of timestamps | False alarms: two commuting additions can have reversed timestamps. Not built. |
| The same, without the edges between additions, bounds reads and rejections | The sort may then put a debit before the credit that it needs, or a read outside its bounds. Not built. |
| Recompute the timestamps that hints would have given | Needs to know which additions were undecided together. Two executions that differ in that can have equal intervals and timestamps. Not built. |
| A wall-clock time in each answer | Changes the store for the tester, and fails under clock skew. Not built. |
| **Repair the order of the timestamps, and let the counters' values decide** | Chosen. |

## The search

A parallel pass replays each key by timestamp, and reduces each step to an *access*: exclusive, shared, addition,
rejected addition or bounds, with the range of counters that it accepts. It drops a key that has only additions of one
sign, only reads, or no overlapping calls. That is every key of `crush.yaml`.

One thread then takes the calls in order of completion. It keeps one invariant: the unscheduled accesses of each key
are valid in the order of their timestamps. A call may overtake others if it does not conflict with them and they stay
valid. Every prefix of the order in which the store really decided has that invariant, so a correct store always has a
schedule. The invariant also refutes most wrong moves at once, where Porcupine finds out later.

A move can be valid and still wrong: it uses up the range of a bounds read, which a later call needed. So moves are
preferred in this order: overtaking nothing, overtaking what cannot be harmed, overtaking what has not been invoked,
anything valid. When no move is left, the scheduler undoes the reordered calls on the keys involved, and draws their
preferences at random from a fixed seed. That is not a complete search. It ends after 1,000 attempts and reports a
cycle, so it could raise a false alarm. The order is verified and replayed afterwards, so it cannot cause a pass.

| histories | calls | backtracks | false alarms |
|---|---|---|---|
| `chaos.yaml` on 48 nodes, 6 backups | 1.2M | 0 | 0 |
| `browse.yaml` on 144 nodes, overloaded | 12.6M | 0 | 0 |
| Refunds, restocks, sell-outs and 30,000 bounds reads a second on 12 hot rows, overloaded | 1.5M | 0 | 0 |
| 30,000 from a model store whose clocks drift much further apart (`escrow_test.go`) | 60M | in about 70 histories, at most 43 | 0 |

A wrong guess: backtracking was expected to be common near the limits of a counter. It is so rare that its test has to
name seeds. Most of those have several generators, whose times cannot be compared.

## Cost

`BenchmarkCheckPurchases` with 30M purchases, at load averages of 40 to 160. CPU time includes generating the history.

| version | check | CPU time | peak memory |
|---|---|---|---|
| With hints | 13.9, 15.2 and 18.7 s | 341, 316 and 315 s | 9.2 GiB |
| The search | 22.4, 35.2 and 37.8 s | 483, 531 and 475 s | 12.1 GiB |
| The search, and a hot key's partition sorted in parallel | 19.1 and 28.6 s | 352 and 447 s | 12.0 GiB |

The noise is as large as the last change. Before these runs, finding the node of every access took 15% of a profile; it
is now done only for the keys that are kept. On 144 real nodes, 10.7M committed purchases and a backup were checked in
13.5 s. With 12M bounds reads of hot rows (`browse.yaml`) the check took 10.0 s, of which the search took 3.1 s.

## Backups

A backup is a node of the order. Reads are not tied to its timestamp: one above it may precede the backup, if it saw
nothing that the backup lacks. A second check compares the last invocation in a backup with the first answer outside
it. It needs no search, covers aborts, and reports every faulty backup, whereas the search ends at its first cycle.

Real processes, 4 shards, 1,000 top-ups a second and 60 backups. A temporary patch delayed the backup client's
requests to one shard by 10 ms. The load average was above 100, which shortens the window: an answer took 3 to 7 ms.

| protocol | tester | faulty backups reported |
|---|---|---|
| 01e1cf7 | with hints | 0 of 60 |
| 01e1cf7 | without | 4 of 60 |
| 8056b01 and later | without | 0 of 60 |

Without that patch the old protocol had no faulty backup in 140, also with 40 and 60 ms of jitter on one shard. A
`delay` fault slows the load's requests as much as the backup's, and transactions spread the advanced clock within one
message. So `puckett run` alone is a weak test of the cut.

Removing the hint was not enough in the simulator either: 1 of 10,000 seeds failed with the old protocol. Half of the
seeds now delay a backup client's requests unevenly, while another client makes one call after another, half of them on
a single shard. The mutation `cut-holds-no-answer` (now `cut-defers-no-decision`), which is the old defect, then fails at seed 2, and
`cut-survives-its-hold-timeout` at seed 483.

## What else the hint hid

- The API described a timestamp as "the position in the serial order". It is a position in a serial order, but not in
  the strict one. The comments now say what it orders.
- With the hint, no test at full size had run with the clocks that ordinary clients cause. None failed without it.
- No mutation depended on the hint to be detected.

Seed 75,960 of the first 100,000 failed for another reason. The simulator checked idleness at the very instant at which
the last delayed prepare arrived, before its receiver had processed it.

Four seeds of the next 100,000 found a defect in the store, unrelated to hints: a decision was never sent again. A sweep
skips retransmissions to a shard that is being probed, and at round trips near 10 ms the probes had the sweeps' period
of 100 ms. The reply to a probe now starts a sweep if one was postponed (`TestRuleResendFollowsTheProbeThatPostponedIt`).
