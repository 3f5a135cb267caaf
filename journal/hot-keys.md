# Hot keys, hand-off and in-doubt holders

## Problem

With optimistic validation alone, 1,000 buyers who rewrite one row needed 704 attempts each and 17.8 s, and half of the
six-shard group bookings never committed. `docs/performance.md` has all the pairs.

## Detecting heat

Heat is a sum of events that decays with a time constant of 1 s: 1 for a conflict, 0.5 for a read that found the key busy,
and 0.125 for an addition that overlaps other work. A key is hot from 2, and cold again below 0.5. Busy reads count because
conflicts stop once the queue works. The cap of 256 bounds cooling to 6 s. The numbers come from an estimate and were not
tuned: at 16 additions a second and 20 ms per commit, a third of the optimistic reads would fail.

A read also queues on a cold key that has a prepared writer, since it would almost surely fail. That alone makes adaptive
as good as always locking in the sweep: 1.00 to 1.01 attempts everywhere, against 1.15 to 32 for optimistic.

I expected always locking to cost throughput on cold keys. It did not at 2,000 a second, because an uncontended advisory
lock is a map entry on a request that is sent anyway. Its real cost is that a slow client delays writers of cold keys.

## How long the lock is held

| the next reader starts when | 1,000 buyers on one row |
|---|---|
| the previous decision is durable (`disable_early_handoff=true`) | 15.6 s |
| the previous commit request arrives (default) | 2.1 to 3.3 s in six runs at a 4 ms pace, and 4.8 and 5.6 s at the final settings on a slower host |

With hand-off, a turn is one round trip to the client plus the hot leader's pause, and the disk is out of the chain. The
same sweep reached 692 commits a second on one row with no bystanders, so the goal of 2 s is missed because bystanders make
the leader pace itself. The next section removes that.

The chain lives on the deciding leader only: each holder read the result of the one before, and is decided after it. An
abort invalidates the rest. A transaction that has aborted three times takes no hand-off, which bounds its attempts.

The simulator found one bug here. A `Transact` that declined could validate a handed-off row after its writer had committed,
and another shard before the writer's prepare arrived there, and so see half a transaction. Validation without locks now
refuses handed-off rows.

## One round trip for each turn

The roofline is 1,000 dependent round trips, or 1 s. `TestStormTakesOneRoundTripPerBuyer` reproduced the gap in simulated time.

| Case | Before | After | Change |
|---|---|---|---|
| Unpaced leader | 1.03 s | 1.03 s | |
| A pace of 2 ms | 2.6 s | 1.05 s | The leader does not pause while a lock queue waits for its holder. |
| The same, and the leader is killed | 3.2, 4.0 and 8.9 s | 1.2, 1.2 and 1.7 s | That, and the three below, which were not measured apart. |

- A new leader has no contention scores, so the whole queue read optimistically and aborted a second time. A rerun now heats its keys.
- After that second abort every buyer waited for a decision. The limit is now three.
- An older arrival wounded every member of the chain, and a member with a predecessor always aborts. Only the head is wounded now.

On real nodes the storm then took 2.7 s while a busy disk made commits take 50 to 90 ms, which is what a chain of 32 allows. The limit is now 128, and
the next run, on a quieter machine, took 1.4 s.

A busy SDK loop sleeps 1 or 2 ms between iterations, and now skips that for 20 ms after a hand-off. Beside 100,000 purchases a second the
storm took 3.8 s before, and 3.1 to 3.6 s after, with turns of 1.5 ms. I blamed expiring leases for the rest, and there were none. A
quarter of the turns ended in a conflict, probably because those purchases changed the buyers' wallets during the wait.

## Wounds

Plain wound-wait aborts any younger holder. In a burst nearly every waiter has one, and nearly all of them are about to
commit. A wound here takes effect only if its target is itself in a queue, which every member of a deadlock is. That allows a
grace period of 2 ms. An advisory lock cannot report that it is waiting, so it is revoked after 8 ms regardless.

Transactions that fetch two hot rows in opposite order, one round each, spent that 8 ms about three times per commit. A rerun now
fetches all the keys of its previous attempt in one round. Its gain was not measured by itself.

That was not enough for `TestCase08OppositeLockOrder` at the default timeout of 10 s: 895 to 949 of its 1,000 buyers committed.
Each rerun got one row and waited 8 ms for the other, whose holder was a younger first attempt that needed the rerun's row next.
The table has the simulated time for all buyers in adaptive mode, with a timeout of one minute.

| waiters that revoke after 2 ms | time | revocations |
|---|---|---|
| none | 10.9 to 11.0 s (3 seeds) | 1,800 |
| a fetch that follows another of the same attempt (my first guess) | 10.6 to 11.0 s (6 seeds) | 1,800 |
| all; with no grace at all, 6.2 to 6.3 s | 6.3 to 6.5 s (3 seeds) | 1,400 |
| a rerun's fetch on several shards (chosen) | 6.2 to 6.7 s (6 seeds) | 1,400 |

The chosen rule gains as much as the general one. It leaves a single hot row alone, where a holder is never in a deadlock and
needs the 8 ms for its round trip.

## In-doubt holders

Without refusal, one auditor waiting for a stranded addition stopped the hot row for seconds at a time: the reachable p99 was
4.9 s against 61 ms. Detection takes 60 ms of silence and 100 ms of unanswered pings. Only replies count as signs of life,
because a shard behind a one-way partition keeps sending.

Making the hot shard coordinate additions too would leave no in-doubt holders on the row, and let exact reads through during a
partition. It would also put every purchase of that row through one coordinator. Not built.

## Current behaviour in brief

While others wait, a first attempt keeps an advisory lock only somewhat longer than the leader's clients usually do, and at least 2 ms. Once a lock has expired under a waiter, any waiter can revoke that attempt's other and later locks on the shard.

An older waiter also revokes a younger advisory lock.
