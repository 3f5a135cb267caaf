# Return groups: refunds and expiries of busy trains share one pause

Paths are below `internal/core`. A *return* brings back what choices take: a `release_bits`, or an addition to a fare.

## Problem

`seat-returns` on 8 shards refused 83% of its steady buyers, and answered a third of its burst. Without fares it still refused 39%. The hottest leader had a core full of lock queues,
so the [first changes](assigned-seats.md#long-queues) had made those cheaper. That was the wrong end: the queues also grow in the simulator, whose CPU is free.

The simulator had seemed too slow to show it, but two thirds of its time were the invariant checks after each step. `simcluster.Config.InvariantInterval` spaces them out.
The model has 12 trains on 4 shards, commits of 35 ms, a burst of 6,000, and each second 4,000 buyers, 2,700 holds that expire and 1,300 refunds. Three in five journeys take two or three trains.
Printing each queue's holders and waiters every 25 ms showed the causes:

1. **A train is never quiet.** A claim is rejected only when no coach has an undecided release that would fit. A drain stops the releases of one coach, and the claim then waits for the next.
2. **A fare alternates between three states.** A return waits for the buyers that have skipped the fare, buyers wait for the return, and then for those who have reserved its units. Each waiter holds its other trains, which alternate at other moments.
3. **Returned units went to the oldest buyer,** usually a branch of a longer journey. It reserved one unit, waited at its other train, and so stopped hundreds of buyers, once for each unit that was left.
4. **Each waiter was in 16 queues,** and was evaluated again in each iteration of the event loop.

## Changes

- **Return groups** (`lock/return_group.go`, `txn/commit/return_group.go`). Once 16 choices wait for a train, its rows decline returns for 2 s. The coordinator aborts the attempt, and begins the next at a multiple of an interval on
  its wall clock, with that time as the priority. This is the idea of [read groups](read-groups.md): all shards pause together, and the order stays global. The interval is at least 16 vote delays of the declining shard, and at most 1.6 s or a quarter of the timeout.
- **A group passes lenient drains.** Otherwise its first return starts a drain that stops its last ones, which hold other trains, and then begin another pause.
- **A coordinator with all its votes takes a contended fare first** (`yieldsUnits`). It decides at once, so returned units are gone without ever being reserved. Each buyer still gets the cheapest fare of its position in the serial order.
- **An `add_first` passes waiters for units** until a drain is strict, as a claim does. One that would hold a skipped fare stays behind an older group.
- **Parking** (`lock/backlog.go`). Of the choices that wait for one thing, two are queued, and start the drains and wounds. The others are in a heap by age, and cost nothing until one of those leaves. A choice that only awaits its votes is in no queue.

Simulated time, single seeds. Cells are the steady buyers' p99 in ms. A queue that grows was cut off within 2 s, so its figure is a lower bound.

| | Without fares | With fares |
|---|--:|--:|
| The same sale with counters that sell out | 340 | |
| The start | 516 | over 479, growing |
| Return groups alone | 77 | over 605, growing |
| All changes, with four queued choices | 81 | 145 |
| All but return groups | | over 1,412, growing |
| All but passing the drain | | 662 |
| All but the coordinator's precedence | | 520 |
| All but the two rules of `add_first` | | 175 |
| All, with an interval of 32 vote delays | | 151 |

The price is the latency of returns to such a train: a median of 236 ms instead of 40 there, and a p99 of 678 ms. Twice the interval gained nothing, and doubled that median.
A return that waits also counts toward the 8,192 waiters for units or the 2,048 running expiries of its coordinator.

## The burst

Real nodes then answered everybody, but the burst took 2.6 to 4.5 s, against 0.51 s with counters that sell out and 0.65 s without returns. A temporary cost for each attempt and evaluation reproduced that in the simulator.
A saturated leader's commit takes 200 to 350 ms, and a pause is four or five of those. Cells are the time for the whole burst, with one figure for each seed.

| Change, in addition to those above it | Seconds |
|---|--:|
| Four queued choices, evaluated at each event | 2.2 |
| A backlog with parked choices is evaluated once in an iteration, and older arrivals displace its queued ones | 1.1, 2.1 |
| A shard with a longer interval postpones a return again | 1.2, 1.5 |
| At most 256 parked choices are evaluated in an iteration | 1.1, 1.2, 1.3 |
| Two queued choices (chosen) | 0.9, 1.0, 1.4 |

The seeds differ by more than the last three rows do, depending on where a boundary falls in the burst. The limit of 256 also keeps iterations short: without it, one run was left without a leader.

Three runs of `seat-returns` on 8 shards of a shared machine then refused nothing, and passed. Their bursts took 1.2, 1.8 and 3.3 s, at 0.8, 0.5 and 4.4 stolen cores, and the steady buyers' median was 12 to 22 ms.
So the collapse is gone, but the burst still takes two to four times as long as with counters, and longer on a slow machine. The hottest leader coordinates most buyers of its trains, and no function stood out in its profile.

## What did not help

- **An older priority for a group,** so that it wounds the buyers in its way: 145 ms against 160 in the first table, but slower bursts on real nodes.
- **Evaluating the coordinator's own choices again before its participants prepare.** It cost as much as it saved.
- **Sixteen queued choices** brought the refusals back on real nodes.
- **Promoting a parked choice as soon as a queued one left** let it overtake the other queued one, which is older. A test found that.

Not built: a group could skip its boundary while a burst is being served. Returns to plain counters form no groups, because their waiters are rejected together, and hold nothing meanwhile.

## The refusals of `seat-release`

On 12 shards it refused 2% as overloaded. A count at each place that refuses found all 4,984 in the Go SDK, at `MaxQueuedBytes`. A purchase on two trains takes about 900 bytes there, because it lists their coaches,
so 250,000 exceed 192 MiB unless the cluster answers while they are submitted. The default is now 384 MiB, and two runs refused nothing. These runs had a smaller data set than the file. Front coding of the keys would address the size itself, and is untried.

## At the limits

A postponed return counts toward its coordinator's limits of 8,192 waiters and 8 MiB, which stop all admission. So 9,000 refunds of one busy train stopped every other buyer of that shard until the boundary.
Returns may now take half of each limit, and the others are refused as overloaded. Expiries have their own limit, and 2,500 at once all ended in successive groups.

Two later guesses were wrong. Without redirects, so that choices wait as branches, three bursts on an overloaded machine took 7.8 s or more, and two of them left half of the buyers unanswered. Without the client's memory of redirects they took 7 s or more.
The unchanged code took 1.2, 9.2 and over 10 s, alternating with those. In the last run a replication took 340 ms at the 99th percentile, and the hottest leader used a quarter of a core: a pause of four commits then exceeds the longest interval.

The simulator reproduces that with 500 buyers, 330 holds and 170 refunds a second on 8 trains that are sold out, and a timeout of 10 s:

| Sync | Slowest buyer | With an interval of 32 vote delays, up to half of the timeout |
|--:|---|---|
| 20 ms | Not run | 0.8 s |
| 40 ms | 6.4 s | 5.4 s |
| 100 ms | 9% time out in 20 s | 1.3% in 16 s |
| 300 ms | 48% time out or are refused | Not run |

So a pause grows much faster than the time of a commit, and a longer interval only moves the limit, at twice the latency of returns. It was not adopted.

A `Transact` was never grouped, because its priority identifies its advisory locks. But a refund of package `rail` is one, and with those the scenario's queues grew without a bound again. Most have no such locks, since nobody else reads their order.
The client now says so, and those join groups. One whose reads have become stale is rerun with locks, and is then not delayed again.

## Slow commits

The simulator ran the independent tests' sales on 8 small trains: 1,000 buyers and 200 refunds a second with syncs of 100 ms, and five sixths of that beside a `set_bounds` at a round trip of 25 ms.
Printing the holders of one train every 100 ms showed a second group between each two, of expiries, and a few returns that held the train for a second while they waited on another.

Cells are the buyers' p99 in seconds over 12 s, for one seed. A queue that grows was cut off, so its figure is a lower bound.

| | Slow syncs | `set_bounds` |
|---|--:|--:|
| The start | 10, growing | 10, growing (over 15 s) |
| Only an older priority for groups | 9.0, growing | |
| Only an interval of 3.2 s | 5.9, growing | |
| Only wounding any blocked holder of units, whatever its age | 8.8, growing | |
| Expiries in the clients' groups | 9.0, growing | 2.6, growing |
| That, and the older priority | 6.3, growing | 1.0 |
| Those two, and wounding at any age | 4.2 | 2.7 |
| Those two, and skipping a group behind a backlog | 3.6 | 1.0 |
| The same with a seniority of 3.2 s instead of 51 s (chosen) | 4.6 | 1.0 |

Over 20 s with two other seeds, the chosen version had 3.5 and 4.4 s with slow syncs, and 4.8 and 5.8 s without the older priority. Beside `set_bounds` it had 0.9 and 1.0 s, against 1.5 and 2.2 s.
The seniority is short so that groups cannot abort a `Transact` forever. Short intervals have none, because it had slowed the bursts above.

**Exchanges.** A cart change to another journey both returns and takes units, so a group of them is a chain of waits. With 400 a second, 8,674 buyers were waiting after 12 s.
A limit on their number would also refuse those that do not conflict. So each has a time slice of eight vote delays, and then joins the next group with its age, rounded up to the interval, or is refused. The buyers' p99 became 1.2 s, and 2% of the changes were refused.
The first version ended a slice only in the periodic sweep, and missed most: they were wounded and repeated so often that they were seldom blocked at that instant.

**What remains.** With syncs of 250 ms, 333 of 21,500 buyers still time out or end as unknown. Refusing an arrival whose backlog has waited for half of its timeout left 168 of those, and refused 1,778 others.
A third of the timeout left 164, and refused 2,385. A refusal does not shorten the wait of those who are queued, so neither was adopted.

**Restoring the bound of 1.6 s failed.** The doubled interval makes holds [expire late](bugs/grouped-expiries-return-seats-late.md). The simulator ran 300 buyers and 60 refunds a second for 20 s at a round trip of 50 ms, which is near the trains' capacity.

| Variant | Seeds in which a buyer timed out | Slowest buyer with syncs of 100 ms |
|---|--:|--:|
| Unchanged | 1 of 4 | |
| No interval beyond 1.6 s | 1 of 1, which passes unchanged | 9.2 s |
| 3.2 s only behind a buyer that is 3.2 s old | 1 of 1 | 4.8 s |
| No seniority | 1 of 1 | 6.4 s |
| No doubling for expiries | 4 of 4 | |
| The backlog's buyer has also waited on this shard for one interval | 4 of 4 | |
| For half an interval | 2 of 4 | |
| For a quarter | 1 of 4 | |

The last three rows would ignore a client's slow clock. But on real nodes of a saturated machine, the last left 58 and 21 of 9,000 buyers without an outcome, against none in one run without it. None was adopted.

**Shortening the pause failed too.** A dump of one train's fares every 100 ms, at a round trip of 70 ms, showed three parts. Returns waited about 0.5 s for buyers that had skipped the fare, and then held it for about 0.6 s
while they waited on other trains. Then buyers of several trains took the returned units in rounds, for 0.2 to 0.8 s. So even an interval of 1.6 s returns some seats more than 2 s after their timeout.

The variants below ran for 16 s. A cell has the slowest buyer of each seed in seconds, or the buyers without an outcome. *Any age* wounds a blocked holder of a choice whatever its age.

| Variant | Syncs of 100 ms | Round trip of 50 ms | Of 70 ms, with 150 buyers a second |
|---|---|---|---|
| Unchanged | 4.5, 4.7, 4.3, 4.4 | 0, 38, 1, 0 failed | 23, 347, 335, 267 failed |
| No interval beyond 1.6 s | | 0, 52 | 347, 288 |
| That, and any age | 9.6 | 0, 1 | 210, 343 |
| Those two, and no seniority | 8 failed | 0, 0 | |
| 1.6 s, and no reservation of a fare beside an undecided return | 8.4 | 112 | 432 |
| 1.6 s, and none while any deciding choice is queued | 9.9 | 0 | 320 |
| Only any age | 4.6 | 0, 0, 76, 0 | 118, 169, 188, 258 |
| Any age, for holders below 3.2 s | 4.7, 4.4, 4.8, 4.3 | 0, 4, 0, 72 | 240, 304, 285, 179 |
| That, and 3.2 s only behind a buyer of that age | 4.9, 4.8, 5.6 | 0, 141, 37 | 265, 109, 313 |

Without seniority, 152 buyers also failed beside `set_bounds`. The first two seeds suggested that wounding at any age ends the convoy, which was the wrong guess: the next two did not confirm it, and it gives up the progress of the oldest.
Every variant without the doubling takes the slowest buyer near its timeout with slow syncs. None was adopted. The pause follows from two promises: no rejection and no dearer fare may result from an undecided return.

## Current behaviour in brief

An undecided return pauses a train's buyers. So for 2 s after 16 have waited, its refunds, releases and expiries share one pause every eight commit times or more, at most 1.6 s apart, or twice as far while buyers from before the last pause still wait.
`puckett_grouped_returns_total` counts them. A shard refuses those beyond 4,096 or 4 MiB as overloaded. A `Transact` with locks never waits.
A cart change that takes back what it has released pauses no one. One that is still blocked after four commit times, and at least 250 ms, moves to the next pause, or is refused as overloaded if its timeout is too short for that.
