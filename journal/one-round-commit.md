# Two durable rounds against one

## Problem

On a shared disk one commit of a shard takes 5 to 7 ms, and a purchase waits for two in series. Parallel commit removes
the second from the client's path.

## The first version

Commit 8bffc0b has it behind `one_round_commit=true`, and 3d441f3 removes it.

The coordinator logs a staging record with its own share while the participants prepare. Once all are durable the
transaction has committed, at one above the highest vote, and the client is answered before the decision is logged. It passed
6,000 simulator runs, half of them with the switch on. It needed about 300 lines:

- Nobody may hear of an abort until the removal of the staging record is durable, so refusals also wait for a sync.
- A new leader must ask every participant. One that is not prepared logs a fence against earlier terms, or the deposed leader
  could still collect its vote and acknowledge a commit. **12,000 simulator runs did not notice the removal of that fence.**
- While any participant is silent, that new leader can neither commit nor abort, and the locks on all other shards are in doubt.
  With two rounds it aborts at once.

## Results

Three alternating runs each, on 144 nodes. The first row compares d1a09d1 with the same change on top of it.

| | two rounds | one round |
|---|---|---|
| 250,000/s, 15 s: p50 ms | 31.2, 40.6, 30.8 | 33.7, 27.2, 27.4 |
| p99 ms | 61, 98, 86 | 132, 144, 154 |
| CPU us per purchase | 89.0, 87.0, 89.9 | 89.8, 91.9, 93.5 |
| log bytes per purchase and leader | about 420 | about 595 |
| 40,000/s, 8 s: p50 ms | 20.9, 20.3, 20.3 | 16.2, 16.7, 16.6 |
| p99 ms | 33.6, 30.7, 31.2 | 25.0, 26.5, 26.7 |
| `stranded-locks.yaml`, 18 s: reachable p99 ms | 49.3, 53.5, 48.5 | 43.5, 43.1, 40.1 |

## The first choice

Two rounds. One round saves 4 ms at the median, but it lost at the headline rate, logs 40% more, and has a safety rule that
the tester cannot see.

I expected it to hurt `stranded-locks.yaml`, and it did not, because that workload has no failover during the partition.

## Repeated without the disk stall

The p99 at 250,000 above was measured before the segment fill was fixed (`cache-misses.md`). These are three alternating pairs of 10 s on an
otherwise idle machine. The binary is 8bffc0b with `internal/wal/segments.go` of 800296e, run with
`--tune max_pace=2ms,proposal_interval=6ms,one_round_commit=true` or `false`. Every verdict was `pass`.

| | two rounds | one round |
|---|---|---|
| 40,000/s: p50 ms | 20.3, 20.2, 20.3 | 15.4, 15.3, 15.0 |
| p99 ms | 27.4, 27.6, 30.1 | 20.1, 19.9, 19.2 |
| 250,000/s: p50 ms | 32.0, 28.0, 30.8 | 55.3*, 25.5, 25.2 |
| p99 ms | 60.4, 45.8, 50.5 | 987*, 53.7, 45.9 |
| CPU us per purchase | 90.0, 88.0, 91.2 | 98.4*, 96.1, 95.5 |
| disk writes, MB/s | 559, 563, 569 | 843*, 909, 899 |

\* The host took 4 cores from this run.

The stall did explain the worse tail. One round lowers the p99 at normal load by 8 ms. At 250,000 a second it has the same p99 for 7% more CPU
time and 60% more disk writes, and those two limit the headline.

## The second version: a choice for each attempt

The p99 at 40,000 a second was still 34 to 39 ms, and the disk allows no more syncs (`commit-path-cost.md`). Both protocols now run side by side. Three parts of the
first version were replaced, because cuts, snapshot reads and flow control had added more ways for an abort or an answer to escape.

| Question | First version | Now | Why |
|---|---|---|---|
| How is an unprepared participant fenced? | A permanent record of the lowest term of each coordinator | The intent allows votes up to its timestamp plus 2^20, and an inquiry advances the participant's clock past that | No state and no check on a participant's path. A term fence would also block a coordinator for good after a forced rejoin that lowers its term. |
| How does an attempt abort? | At once, with every message about it sent after the batch | It withdraws the intent, ignores all events until that is durable, and then runs the ordinary code | One rule instead of one for each message. A snapshot read answers from memory, so it could otherwise miss an attempt that the next leader commits. |
| When are the coordinator's rows written? | At the last vote, with the answer added to the intent's batch | When the intent is applied too | The decision in memory is then final, and a snapshot may read it. |

The price of the first row: a vote far above the coordinator's clock, as after a backup's advance of 2^32, takes the second round. The price of the second: a rejection by a
participant takes three rounds. So a coordinator takes two rounds for 100 ms after any final vote other than "prepared", on either path. It does not have to try one round to learn
that it would fail.

One hazard was new. A deposed leader can now answer a client, and it knows nothing of its successor's cut or snapshot. Its answer above that timestamp is not held, so a later commit
on a slow shard could be included without it. A leader therefore arms neither while it recovers an intent. Once an intent is recovered, it is fenced, or the clock has passed its commit.

### Tests

The random simulator has a new fault that deposes a coordinator during a commit, and delays one participant. With it, the missing fence fails at seed 472, where 12,000 runs of the
first version had passed. 60,000 runs had 1.69M commits, 273,000 of them in one round, and 41,000 recoveries. Many of the others have one shard or reads.

Each of 14 mutations fails a scripted scenario, and 12 also fail within 3,000 seeds. The simulator misses a snapshot that is armed during a recovery, and a recovery that
reveals its abort at once. The second needs three leaders of one shard.

`stranded-locks.yaml` was shortened to 22 s, and 16 leaders were killed as its partition began. One run each, on a busy machine:

| | Adaptive | Two rounds |
|---|--:|--:|
| Reachable purchases of the hot row that committed | 99.90% | 99.92% |
| Of the other rows | 99.77% | 99.85% |
| Purchases refused as `in_doubt` | 0 | 0 |
| Their reachable p99, ms | 257, 149 | 145, 117 |
| Longest resolution after healing, ms | 268 | 0 |

An intent is stranded only if its leader is lost between the start of a partition and the abort of its attempts. After that, a late shard makes the coordinator take two rounds.
Additions pass a stranded one, as they pass those of a coordinator that is cut off.

### The crossover

Single runs of 15 s on an idle machine, with `commit_rounds` forced, before escrow blocks and the halved pause.

| Purchases/s | p50 ms: two rounds, one | p99 ms | CPU us a purchase |
|--:|---|---|---|
| 40,000 | 20.4, 16.1 | 32.0, 27.9 | 243, 254 |
| 120,000 | 23.0, 17.9 | 32.5, 24.6 | 107, 109 |
| 250,000 | 26.5, 22.0 | 40.8, 34.3 | 72, 77 |

I expected a crossover near 150,000 a second, and began with a limit of 64 running transactions. There is none while the host has idle cores. The limit is now 128, which a
coordinator of this cluster reaches above 250,000 a second. A stretched pace also selects two rounds, for hosts that saturate at a lower rate.

By Cachegrind with `GOGC=off`, `BenchmarkPurchase` takes 57,020 instructions a purchase before the change, 57,140 with two rounds, and 60,880 with one.

### The pace

With one round, a purchase waits for one log entry but still for three paced iterations. The simulator, with 48 shards and no shared disk, reproduced the first version's figures
(20.6 and 27.3 ms against 14.7 and 19.8). It predicted a p99 of 15.9 ms for a pace of 1 ms, 14.1 ms for 0.5 ms, and 18.4 ms for 2 ms without holding the output for a commit.

These are single runs of 9 s at 40,000 a second, on a small dataset and an idle machine.

| Rounds | Pace, entry interval in ms | Links | p50 ms | p99 ms | p99 of the median second | Busy cores |
|--:|---|---|--:|--:|--:|--:|
| 2 | 2, 6 | relays | 20.5 | 30.5 | 28.9 | 9.9 |
| 1 | 2, 6 | relays | 15.9, 16.6, 16.2 | 22.6, 26.8, 23.7 | 21.1, 23.7, 22.5 | 10.2, 10.2, 9.8 |
| 1 | 2, 4 | relays | 15.3 | 24.2 | 23.3 | 10.2 |
| 1 | **1, 6** | **relays** | 15.3 | 20.5 | 19.5 | 10.4 |
| 1 | 1, 6 | relays every 0.5 ms | 15.1 | 21.8 | 19.6 | 11.3 |
| 1 | 0.5, 6 | relays every 0.25 ms | 14.0 | 20.4 | 19.7 | 13.6 |
| 1 | 2, 6 | direct | 15.5 | 24.0 | 21.8 | 13.6 |
| 1 | 1, 4 | direct | 16.1 | 23.8 | 21.9 | 15.3 |
| 1 | 1, 5 | direct | 14.4 | 22.0 | 19.6 | 15.0 |
| 1 | 1, 6 | direct | 14.0 | 18.4 | 18.2 | 13.4 |
| 1 | 1, 6, and the second follower every 100 | direct | 14.2 | 18.6 | 18.3 | 13.6 |
| 1 | 1, 7 | direct | 14.9 | 19.7 | 19.1 | 12.9 |
| 1 | 0.5, 6 | direct | 14.1 | 22.0 | 20.6 | 15.6 |
| 1 | 0.25, 6 | direct | 16.4 | 23.5 | 23.4 | 17.8 |

Half the pace takes about 3 ms off the p99 for 3% more CPU time. A leader now uses it while it runs at most 24 transactions on average and its pauses end on time; `disable_half_pace`
keeps the whole pace. Direct links take off another 1.3 to 2 ms for 29% more, so relays stay the default. Shorter paces lose, contrary to the simulator, which has no cost for a wake-up.

### With the adaptive choice and the halved pause

Three runs of 60 s at 40,000 a second on the full dataset had a p99 of 22.4, 23.3 and 24.1 ms (73a1fb3). These are single short runs, while the host withheld 0.75 cores on average:

| Workload | Default, p99 ms | Otherwise |
|---|--:|---|
| `crush`, 40,000 a second | 25.3 | 26.9 with `disable_half_pace` |
| `crush`, 160,000 | 24.7 | |
| `crush`, 250,000 | 59.6 | 38.9 with two rounds |
| `crush`, 400,000 | 92.5 | 88.8 with one round, 85.4 with two |
| `distant-zones`, 40,000 | 38.8 | 45.7 with two rounds |

The pair at 250,000 contradicts the crossover above. It may be the host's noise, or the limit of 128 may be too high. It has not been repeated.

## Transactions with reads

They took two rounds because a participant with a failed guard stays prepared, to keep the reads locked for the rejection. "All have prepared" then does not mean "committed". Three rules let them take one:

- An inquiry answers "absent" for a branch with a failure, and a recovery ignores an original vote that reports one.
- A rejection first withdraws the intent, and is then an ordinary decision. It takes three rounds instead of two.
- An attempt that follows an undecided holder by early hand-off logs no intent, since that holder's abort must abort it too.

4,000 seeds passed. The simulator detects the removal of the inquiry's check at seed 53, and only a scenario that of the recovery's. The gain in latency was not measured.

## Current behaviour in brief

After the answer, the decision and its acknowledgements follow. Their *commit record* only names the intent or prepare record, so no value is logged twice.

An attempt with an intent cannot simply abort, since a later leader might commit it. The coordinator must first *withdraw* the intent in its log, which adds a round.
A new leader asks every participant, and commits if all have prepared.
By the [*early commit*](early-commit.md), a participant with waiters unlocks its rows as soon as the client is answered.

A transaction takes two rounds if it costs 16 KiB or more, is coordinated by another shard than its ID's, takes its coordinator's locks last, or creates or extends a hold. So does one that locks a
hot key, has waited for its coordinator's locks, or has been wounded: it is likely to withdraw, which would keep contended locks for longer. The load does not affect the choice.

A transaction of one round has committed as soon as the intent and all prepare records are durable, at the timestamp after the highest vote.
