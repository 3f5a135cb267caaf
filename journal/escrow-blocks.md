# Escrow blocks: a counter that outgrows one shard

[Grouped prepares](grouped-prepares.md#what-each-change-gained) have replaced escrow blocks, and keep promise 3. The last commit with blocks is b62b630d. `txn/commit/block_recovery.go` still settles those that a log
of formats 2 to 4 ends with. Its test restores 12 states that those releases wrote.

## Problem

In `crush.yaml` one route counter is in 14% of the purchases, and one stock row in 7%. Each addition needs a prepare, a vote and a decision at the
counter's leader, which saturates near 130,000 of them a second on the machines of [scale-out.md](scale-out.md). That caps any cluster near 900,000
purchases a second. On one machine, every avoided participant also saves CPU time.

## Options

Only the last was built. The figures of the others are calculated from the workload's distribution.

| Option | Effect | Why it was or was not taken |
|---|---|---|
| Move the other slots away from the hot shard | Its share falls from 16 or 20% to 14% | The cap stays, and slots cannot move yet. |
| Stripe the counter in the application | No cap for a total | It changes the workload, and a stock row has one bound. |
| Merge the additions of one coordinator's iteration into one branch | With 21 purchases in an iteration, 3.1 times fewer branches on the hottest counter: 91,000 instead of 287,000 a second at 2,000,000 purchases. 0.31 fewer prepares a purchase. | Still near the limit, and every purchase still waits for that leader. Members abort separately, so it needs partial decisions, as blocks do. A member that waits for units would stop the others. |
| A sub-counter row at each coordinator, refilled by transactions | No vote | Reads, scans, backups, restores, versions and puts would all have to learn of rows in parts. |
| Long-lived reservations with periodic reports and their own records | No vote | The first plan. It needs its own recall, recovery and in-doubt handling on both sides. |
| **A block is a prepared addition that its coordinator decides in part** | No vote. 0.9 fewer prepares a purchase at 500,000 a second. | Chosen. |

Everything that needs an exact row already waits for prepared writers, wounds them, or is refused while they are in doubt. A block inherits all of that.
What it has spent is an ordinary decision record, so a new leader delivers it without knowing what it is, and followers parse nothing new.
The stored format gains one marker in a prepare record.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When does a transaction take its units? | At its decision. If the block is gone, it prepares late. | At its start: a recall would wait for every such transaction, and a block could be part of a deadlock. |
| When is the record written? | With each addition, about 25 bytes. | Once a batch: a block has only one or two additions in a batch. |
| How does a cut divide a block? | The record has a sum for each 2^14 timestamps, and cuts and snapshots lie on those boundaries. | Closing all blocks when a snapshot is armed: every snapshot arms every shard, also for unrelated keys. A coordinator can also pass a snapshot's timestamp before it learns it. |
| Who finds the hot counters? | Their shard, from the number of holders and the write rate, which it has anyway. | A sketch at each coordinator costs every transaction a lookup. |
| Who gets a block? | Only a coordinator that has just sent an addition. | A broadcast strands units on shards that never use them. |
| How long does a block live? | 200 ms. A recall then only saves time, and needs no retransmission. | Until it is recalled: an idle cluster would keep locks and inexact bounds. |
| What ends the backoff? | 32,768 additions without any other request on the row. | A fixed time is too long for a saturated leader, or too short for a moderate one. |
| Does a backup recall? | No. Its capture waits for the replacement. | A recall would start the backoff, and overload the leader at each backup. |
| Under light load? | Only counters near a leader's limit, because a block needs two rounds ([one-round-commit.md](one-round-commit.md)). | One threshold would put 14% of the purchases at 40,000 a second on two rounds, which sets the p99. |

## The threshold

`BenchmarkPurchase` under Cachegrind, 600,000 purchases. Its additions stay undecided about half as long as real ones, so the default of 96 acts like its 48.

| Least holders | Prepares a purchase | Instructions a purchase |
|--:|--:|--:|
| No blocks | 3.33 | 49,500 |
| 192 | 2.69 | 45,700 |
| 96 | 2.44 | 43,700 |
| 48 | 2.15 | 41,700 |
| 24 | 1.91 | 40,300 |
| 12 | 1.75 | 40,100 |

Lower thresholds gain little, and would put rows in doubt that a partition otherwise often spares.

## The cap is gone

Every purchase takes the same stock row and route counter: 350,000 a second for 8 s, on 144 nodes and 2.8M rows. Other jobs shared the machine, most in the last two pairs.

| | Purchases/s | Refused | p50 ms | p99 ms |
|---|--:|--:|--:|--:|
| `disable_escrow_blocks` | 347,900; 308,900; 333,700 | 2,866; 73,324; 6,991 | 47, 707, 411 | 524, timeout, 1,453 |
| Blocks | 349,000; 346,900; 348,400 | 0 | 26, 49, 53 | 54, 356, 300 |

On 48 servers with 192 shards, `crush.yaml` at 2,000,000 a second had 37,000 prepares a second at its busiest leader, and 23,500 at the average one.
Without blocks, the hottest counter alone would need 287,000. [scale-out.md](scale-out.md) has those runs.

## The gain in CPU time is small

`crush.yaml` at 400,000 a second for 12 s, on the full dataset and a quiet machine. The first three rows are one series of a throwaway
generator, and the last two another, each in alternating order.

| Variant | CPU us a purchase | p50 ms | p99 ms |
|---|--:|--:|--:|
| Before | 60.4, 60.5 | 33, 32 | 67, 56 |
| Without the 8 hottest route counters, 0.39 a purchase | 59.1, 59.9 | 30, 31 | 64, 69 |
| Without any route counter | 56.2, 56.9 | 31, 29 | 55, 56 |
| `disable_escrow_blocks` | 61.7, 60.8, 59.2 | 34, 32, 31 | 67, 67, 57 |
| Blocks | 60.4, 59.8, 58.4 | 32, 31, 30 | 56, 58, 61 |

I expected 3 us from 0.8 fewer participants, and got 1. A hot row is the cheapest participant: its entry is in the CPU cache, and a batch writes it
once. Looking up and spending blocks takes back about 3% of a leader's time. The purpose is the cap, not the CPU time.

## What a recall costs

Simulated, so without noise: 6 shards, syncs of 4 ms, and 8,000 transactions a second that add to one counter and write on another shard. Each request
comes three times, 4.7 s apart, which is just after the backoff and so the worst case.

| Request | Its latency without blocks, ms | With blocks | Additions' p99 and maximum without blocks, ms | With blocks |
|---|--:|--:|--:|--:|
| None | | | 40, 49 | 39, 47 |
| `Read` | 47, 40, 40 | 30, 24, 28 | 40, 47 | 40, 63 |
| `Scan` | 59, 48, 53 | 35, 37, 36 | 40, 47 | 40, 60 |
| `Transact` | 63, 59, 62 | 83, 74, 92 | 42, 82 | 50, 110 |
| A backup until its capture, once | 91 | 96 | 40, 48 | 39, 44 |

I expected reads to get slower. They get faster, because closing a block waits for no vote. A `Transact` loses, probably because the late prepares are older than it is.

On 144 nodes, one row had 20,000 purchases a second while four other shards were cut off for 5 s. With and without blocks, 83 to 84% of them committed in each
of those seconds, and the p99 was normal in the first whole second afterwards. The cost is in units: the stranded blocks hold about 0.07 s of that row's sales, by calculation.

Workloads that often read or rewrite their hot rows stay in the backoff. These are alternating runs of 6 to 10 s on a shared machine, with at most 2.8M rows.
`mixed-modes` varied far more between runs than between the variants, so it would not show a small loss.

| Workload | p99 without blocks, ms | With blocks |
|---|--:|--:|
| `browse`: purchases, exact reads | 38, 118 | 40, 112 |
| `sell-out` at 200,000 a second | 174 | 177 |
| `mixed-modes` at 200,000 a second, four pairs | 80, 312, 156, 174 | 124, 71, 193, 266 |
| `abort-storm` | 1,482 | 1,433 |
| `crush` at 200,000 a second with two exact reads of the hottest row: purchases, reads | 100, 157 | 91, 141 |

Two later series, on a host that withheld 0.4 and 0.9 cores on average, leave `mixed-modes` undecided:

| Workload | p99 without blocks, ms | With blocks |
|---|--:|--:|
| `browse`: purchases; exact reads | 28, 32; 71, 85 | 31, 25; 93, 70 |
| `sell-out` | 81, 63 | 52, 73 |
| `mixed-modes` | 75, 73 | 109, 71 |
| `abort-storm` | 1,384 | 1,413 |

## What was wrong on the way

- The first rule counted only holders. In an overloaded run with latencies of 400 ms, counters with a few hundred additions a second had enough of them.
  Blocks at that rate expire unused, and each costs a prepare and an abort when there is no time to spare. An offer now also needs a rate
  (`TestSlowAdditionsGetNoBlocks`).
- The simulator's usual calls hardly reach a block: 3,000 seeds had 5,082 grants, but 1,398 additions and 27 late prepares, because any other
  request recalls it and the counters are tiny. Sequences of additions that start before the faults, on larger counters, raised that to 14,849 and 273.

## Testing

50,000 seeds at d9ccff8 had 227,862 grants, 252,234 additions from blocks, 141,925 recalls, 4,943 late prepares, and 9,978 blocks that outlived a leader of
either shard. All passed. An earlier 50,000 found [a defect of elections](bugs-simulator.md#a-candidates-clock-jump-became-its-followers-election-timeout), in a run with one shard,
and a later 50,000 a [stale snapshot read](snapshot-reads.md), which a script reproduced without any block.
The checker needed no change: it sees only what clients see. The simulator detects each of 15 mutations within 62 seeds.

A run of 36 real nodes with default settings had 80,000 purchases a second on 8 rows that sold out, with refunds, rare exact reads and rewrites, five backups and
eight faults. One leader's metrics showed about 1.7 additions from blocks for each commit. It passed.
