# Holds

## Problem

A checkout backend on 800296e sold into an order row and ran its own expiry job. Until the job ran the seats were
lost, and a confirmation after the timeout committed. The store must end each hold exactly once, without slowing
the purchases that use no hold.

## Choice: two rows and ordinary transactions

The coordinator expands `hold`, `confirm_hold` and `release_hold` into steps on an *active row* (deadline and reversal) and an
*end row* (written once), both in the slot of the hold's ID. Locks, one-round commit, escrow blocks, cuts, feeds and
restores then need no case for holds. A transaction without one pays a comparison of the kind for each operation in the client, the
validation, `findVoters` and the apply.

| Option | Why not |
|---|---|
| A long prepared lock or an escrow reservation | Held units would be undecided, so no buyer of a sold-out row could be rejected for ten minutes, and no cut could be captured. |
| The state in the outcome row | That row is immutable, and duplicates, backups and the checker rely on it. |
| One row with the state, and an index row by deadline | Four writes for each hold instead of three, and a confirmation would have to read the deadline first. |
| `hold` as a field of the request in Go | It would pass through `Commit`, `CommitAsync`, `Transact`, the driver, the hash and the history. An operation does so already. The API has both. |

## How a release learns its reversal

A confirmation needs no data, but a release must lock rows that only the hold's shard knows.

| Option | Result |
|---|---|
| Mark the hold, and reverse it in a second transaction | Not atomic: "release these seats and hold those" would fail on a sold-out row. |
| The client fetches the additions | Every client and the request hash would have to know the expansion. |
| Coordinate at the hold's shard | Fails for two releases, and for a transaction pinned to a hot key. |
| A lookup message | Needs its own resends, timeouts, disk loads and waits for prepared writers. |
| A probe attempt whose guards always fail, with the row's value in the failure | Chosen. It has all of that from the commit path. It costs one vote if the hold's shard is another, and nothing for an expiry. |

The probe drops the other operations. With them, `release, add -1` on a sold-out row is rejected although the release would
have returned the seat.

A hold can end between the probe and the next attempt. The first version then reported whichever failure arrived first, often `above_maximum` of
a second reversal instead of `hold_released`. The checker missed it, because that addition did fail. Now a failure on a key of a reversal counts only if it recurs
after new probes. Waiting for the vote of the hold's shard instead is not enough: that shard may fail another guard while it still waits for the hold's rows.

## A reversal that fails

| Option | Result |
|---|---|
| Ignore the bounds | Breaks promise 2, and a deleted row has no value to add to. |
| Retry forever | One cancelled train would keep the seats of the other legs, and leave the hold open to a late confirmation. |
| Expire, reverse the other rows, and record the failure in the end row | Chosen. The record has a timestamp, so the checker verifies it as a rejection. |

A release has a caller, so it is simply rejected.

## Timers

Timers live in the leader's memory, and a new leader scans the active rows. A timer of the current term runs on the monotonic clock, so a
jump of the wall clock moves nothing. The cost is memory and a scan in proportion to the active holds. A heap with one element for each hold, and its map, took 7% of a
leader's CPU time at 3,500 holds and confirmations a second on that leader, and the expansion 4%. Timers now wait in buckets of 10 ms. Lazy removal was rejected on paper:
a confirmed hold would keep its memory until its deadline.

Each timer was also two objects and a map entry with pointers. While 4 shards took 125,000 holds a second, single seconds had a p99 of 80 to 296 ms from
450,000 timers a leader on, and I suspected the collector. Timers now lie in pages without pointers, under keys of a fixed size. Up to 500,000 a leader, the worst second then had 30 ms.

An expiry has no outcome row. With one, a client could abort it by resolving its ID, and each failed attempt would need another ID.

An expiry bypasses admission: otherwise lasting overload would keep seats held for as long as it lasts.

## A backlog

The first version took all due timers in one iteration, and spread their expiries over 1 s. 4M holds with one deadline on 4 shards deposed three leaders, and a hold of 1 s lasted 36 s.
Now a group starts every 10 ms. It grows by 2 while the leader's mean latency is below a target, and otherwise shrinks by an eighth. Timeouts within a factor of two form a class, and the classes take turns.

| Target, on 4 shards beside 5,000 purchases a second | Expiries/s | Purchases' p99 in a usual second, from 14 ms |
|---|--:|--:|
| 10 ms, or 1.5 times the latency with the smallest groups | 33,000 | 21 to 45 |
| That latency plus 15 ms, or 1.5 times it (kept) | 59,000 | 22 to 26 |

The first row still had the timers with pointers. Its mistake was that the mean includes the expiries, which take two rounds: they alone exceeded 10 ms, so an idle cluster stayed slow. 4M took over
two minutes, and the tester gave up before the last ones. One transaction for many holds would cost less, but feeds and the checker have one entry for each expiry; it was not tried.

## Hold rows in the store

The store treated both rows as client rows. An active row with two legs just exceeds the 80 bytes that the row cache admits, so after a checkpoint its confirmation read the tables. End rows are small
and were all cached, although almost none is read. Now active rows are cached up to 228 bytes, and end rows share the filter of the outcomes. This was found by reading, and its gain was not measured by itself.

The generator mattered too. It kept each pending confirmation as a whole call in a B-tree, used 12.4 us a commit instead of the 7 of a purchase, and fell 0.5 s behind, which counts as latency.
It now keeps 24 bytes in a list for each millisecond.

## Overload

The first version refused confirmations like any commit. On a machine that gave 144 nodes about 16 cores, 160,000 checkouts a second
ended with 723,080 of 1,582,992 holds expired, each of which cost a third transaction. With the ends of holds exempt from the
client's window, 91,837 of 1,673,384 expired. These are single runs of 20 s and 15 s, beside other load.

## Checking

The history has one row for each hold. The reversal comes from the hold's request, not from the store. No client calls an expiry, so the tester
builds its record from `GetOutcome`, invoked at the deadline, which makes an early expiry a violation of real-time order. That raised two false
alarms in the simulator: a jump of the monotonic clock ends a hold early too, and a moved replica hid that its former holder had a wrong clock.
Porcupine runs get no holds, because each expiry is a call that stays open until the end.

All 12 mutations of holds were detected, by seed 237 at the latest. Four of them were removed to keep the CI run short, and have been restored.

## Measurements

Three runs each of e750d51, on 144 nodes and the full dataset, on an otherwise idle machine with 32 cores. Nothing was refused.

| Run | Result |
|---|---|
| `checkout-crush --rate-scale 4 --duration 30s` | p99 32 and 36 ms for the holds, and 34 and 38 ms for the confirmations. 291 and 250 ms in a run from which the host withheld 3.8 cores. 79 us a commit. |
| `mass-expiry` | The last of 1M expiries began after 2.1, 2.2 and 2.6 s. The purchases' p99 went from 22 to at most 44 ms, and holds of 1 s ended at most 66 ms late. |

One run of `expiry-backlog --shards 4` on 24 cores of a shared machine had no election or refusal, and took 61 s for its 4M expiries. The purchases' p99 went from 17 to about 28 ms, and to 58 in the worst second.
`checkout` and `checkout-chaos` passed there at full length.

The first version had these single runs, on a machine with other load, so the difference is not all gain:

| Run | Result |
|---|---|
| `checkout-crush --rate-scale 4 --duration 12s` | 158,815 holds a second, all confirmed. p50 48 ms and p99 294 ms, and 52 and 170 ms for the confirmations. 106 us of CPU time a commit. |
| `crush --rate-scale 10 --duration 12s`, directly afterwards | 398,497 a second, p50 53 ms, p99 174 ms, 62 us a commit. |
| `checkout` | 978,116 holds. The latest expiry began 665 ms after its deadline. |
| `expiry-storm` | 249,851 expiries, of which the latest began after 1,045 ms. The purchases' p99 went from about 40 ms to 68 and 63 ms for two seconds. |
| `checkout-chaos`, with its times scaled by 0.6 | Passes, with 381,325 holds and 27 faults. |

In the overloaded runs above, the latest expiry began after 3.7 and 7.5 s: the 2 s need a host that has CPU time.

## A pause shortened a timeout

Seed 98574, one of 100,000, expired a hold 100 ms before its deadline. The leader had paused within an iteration, so the hold's timer started from the time
before the pause. The first fix started a timer's delay in the next `AdvanceExpiries`, whose time follows all inputs. That needed a list of timers that had not started, and added up to 10 ms
to a timeout. Now the event loop gives the engine its clock, and a hold reads it once. A read for every message would also have worked, but every purchase would pay for it.

## Current behaviour in brief

A reversal carries the hold's timestamp,
and fails on a row that was created later. One attempt of an expiry finds all its failed reversals, and the next omits them.

A timeout starts with the decision. A hold has one deadline in *shard time*, the median of three replicas' wall clocks, and one on its shard's [*hold clock*](hold-clock.md), which
only monotonic time advances. A new leader waits for both.

The shard's leader keeps a timer for each active hold. Many can expire at once, and must not delay buyers, so expiries start in
groups whose size follows the leader's latency. They bypass [admission](../docs/architecture.md#flow-control). An expiry that needs a silent shard waits for its answer.
