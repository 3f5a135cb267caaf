# Transactions that will fail must not starve the others

## Problem

In `failing-bots`, 37% of the paying buyers timed out while seats remained, at a median of 1.2 s (commit 242fc60). A bot reserved its seats and
its wallet's money at once. The reservations lasted until the wallet's rejection had returned, and 50,000 bots a second kept every seat reserved. A buyer of several
rows needed a free seat on each at the same moment.

## Scarce counters

A counter becomes scarce when an addition has to wait for its units. Its shard then reserves nothing until the transaction's other guards have passed.
The rule names no cause of failure, so it covers wallets, limits, checks and sold-out legs,
in purchases and holds. It replaced the rule that sent a blocked buyer to the back of its queues. The numbers of the options that were tried on the way were not recorded.

Single short runs on 144 nodes and an otherwise idle machine, with at most 0.5 stolen cores. Cells are p50 and p99 in ms. Every request had its answer, except in the last row.

| Workload | Buyers | Bots | Other purchases |
|---|--:|--:|--:|
| `failing-bots`, 14 s | 29, 46 | 23, 36 | 17, 26 |
| `bots-one-row` | 23, 33 | 19, 31 | 14, 22 |
| `bots-sold-out-leg` | 33, 43 | 26, 36 | 20, 27 |
| `bots-many-rows` | 48, 67 | 39, 51 | 28, 37 |
| `bots-that-read` | 1,789, 2,000; 87% commit | 2% are answered | 16, 26 |

### The full run sells two rows out

The file says that the paying demand is below the stock, which holds for the sum of its rows. But the four hottest rows lie on three trains, and the legs of a journey need different trains. Two rows
therefore have a demand of about 665 seats for their 600, and sell out in the last 2 s. The run of 14 s ends before that. These are single full runs on 24 cores of a shared machine, with at most 0.2 stolen cores.

| Rows | Buyers that commit | True rejections | Timeouts | p99 of buyers, bots and others, ms |
|---|--:|--:|--:|--:|
| As in the file | 629 of 700 | 71 | 0 | 50, 40, 31 |
| A variant with one on each of four trains | 700 | 0 | 0 | 60, 49, 34 |

All 749,521 bots were rejected in both. The variant came from a temporary change of the generator; `hot_rows_per_train: 1` selects the same rows. The workload stays as it was given.
Three full runs of it on an idle machine of 32 cores, at commit 5bae084, had the same counts. The p99 was 43 ms for the buyers, 34 to 35 for the bots, and 25 to 27 for the others.

The generator follows the workload format here. That says only that `hot_row_limit` selects the hottest rows, and with `hot_zipf: 0` all rows are equally hot. The generator takes those that are hottest for any positive
exponent: the first rows of three trains, and the second of the first train. The selection is the same as at 242fc60. A row that is alone on its train is in 7/12 of the journeys of two legs and in all of three,
so it is asked for 700 x 19/24 x 1.2 = 665 seats. No store can commit 99.5% of these buyers; the file needs `hot_rows_per_train: 1` or more seats.

The load generator has no rider's limit and no check. `TestFailingTransactionsStarveNoBuyer` has those in simulated time, with three delays and row counts.

## Bots that read

A `Transact` on a hot row takes a turn in its lock queue. A turn that fails takes a whole commit, because it aborts the successors that read its result. So 2,000
such bots a second formed a queue as long as their timeout, and every purchase waited behind all older ones. Paying transactions do the same above their capacity.

| Option | Verdict |
|---|---|
| The coordinator gives a long-blocked purchase an older priority | Not built. A steady stream of purchases would then starve the readers. |
| Each key alternates between readers and additions | Not built. Keys disagree about the order, which [read groups](read-groups.md) found to end in wounds. |
| Shared locks for readers while most of them fail | Not built. It would answer the bots too, but their commits would have to take the hot locks last as well. |
| A queued first fetch moves to the next read group | Chosen. The order stays global, and the client releases its other shards. |

The remaining question was when to move it. Simulated time, with commits of 24 ms. Cells are the purchases' p99 in ms.

| A fetch moves after | 1,000 failing readers a second on 4 rows | 150 paying readers a second on one row |
|---|--:|--:|
| Never | 1,940, and a quarter time out | 443 |
| One group interval | 575 | 424 |
| Half of that | 334 | 248, and a third of the readers time out |
| Four vote delays | 209 | 123, and a third of the readers time out |
| One interval, or two vote delays after four failed turns | 193 | 426 |
| One interval, or at once after four failed turns (chosen) | 174 | 426 |

A short limit takes capacity from readers that would have committed, so only failed turns shorten it. The bots lose little by it, since they were served at
about 30 a second in every variant. With only 20 failing readers a second, all are answered, and their p99 rises from 372 to 1,454 ms while the purchases' falls from 249 to 174.

On real nodes every buyer of `bots-that-read` then committed, at a p50 of 69 ms and a p99 of 230 ms. Only 3% of its bots got their rejection, until [trials](trials.md).

## Bots that check or replace a hot row

Scarcity covers only additions. A check takes a shared or exclusive lock, which waits for the pending additions and stops the later ones. Simulated time, with 100 buyers and 3,000 bots
a second on four rows. Cells are the buyers' p99 in ms, which is 31 without bots.

| The bots | Before | Certain failures at once, and hot locks last | Waits heat a key | Contended locks last (chosen) |
|---|--:|--:|--:|--:|
| Check a stale version of a leg | 125 | 32 | 32 | 32 |
| Check a leg, add to it, and cannot pay | 1,612; 19% time out | 30 | 31 | 33 |
| Only check a leg, and cannot pay | 1,572; 16% time out | 466 | 31 | 31 |

- No addition can make `check_absent` or a check of an earlier version true, so those fail without a wait.
- A transaction without reads takes its locks on contended keys in the same three steps as scarce units. It stays outside the queues until then.
- A lock wait did not count as contention, so a key with only checks and few additions cooled down. Requiring a hot key then still queued four bots first, which took five commit times.
- My first version also deferred transactions without a guard on another shard. Two blind writes to two hot rows then queued at the participant, which prepared 2.3 attempts for each commit under
  overload. With a guard there that still happens, at 7% less goodput.

Paying transactions gain too, because their lock is no longer held for a round: beside 30 a second that check a leg, the buyers' p99 fell from 999 to 98 ms.
Each of them still waits for the pending additions, so 300 a second and 100 buyers overload one row, as they did before. Not built: `check_exists` of a counter could share the additions' lock.

## A deferral that arrived after the failure

Single rejections took 500 ms more than the others. A failure ends the step in which participants may defer, and the coordinator took every later deferral for a duplicate. If the rejection
needed that shard, for its outcome row or a read, only the resend timer asked again. The coordinator now repeats the prepare at once.

## The cost of a long queue

An overloaded leader of `sell-out` spent 40% of its time in passes over its waiters. Each buyer that left the queue caused one, although its removal changes no
verdict unless units are free. Such a removal now causes none. Simulated latencies did not change.

## Remembering redirects did not pay

A buyer that must wait for the units of a hot row is redirected to that row's shard, after an attempt that has to be withdrawn. The client could remember the key, and
send the next buyers there directly. Simulated time, with 10,000 buyers and 200 restocks a second on 300 rows; the last column has 20 rows and a round trip of 20 ms.

| The client remembers | p90 ms | p99 ms | p99 on the slow network |
|---|--:|--:|--:|
| Nothing (kept) | 50 | 68 | 613 |
| The key, for 1 s | 42 | 71 | 851 |
| The key and the direction, for 1 s | 41 | 63 | 871 |
| The same for 200 ms | 41 | 62 | 1,377 |

The tail is made of buyers with two scarce legs, which wait for one row's pending restock and then for the other's. It is about twice the uncontended p99 of 31 ms, and only shorter
reservations would lower it. [Sold-out rows](sold-out-rows.md) has those, and there the same memory did pay.

## Current behaviour in brief

A transaction that needs scarce units runs in three steps:

1. Every shard evaluates its guards. The shards without scarce counters prepare, and the others reserve nothing.
2. If no guard has failed, the participants with scarce counters prepare, once the coordinator's own counters have free units. This costs one more round.
3. The coordinator takes the scarce units of its own shard and decides at once, so those are never reserved.

So that additions do not wait behind them forever, a queued first attempt moves to a later group.
The oldest moves, by up to 1.6 s, only if its leader is overloaded and it stops 256 additions while others that are 200 ms older go first. A row has about 40 turns a second if these transactions lock rows of several shards, and those beyond that rate time out.
