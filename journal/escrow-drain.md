# Draining a sold-out row that keeps receiving seats

## Problem

With only deltas, on rows near zero that refunds and restocks keep feeding, purchases queued until they timed
out. At 230 restocks a second and 20 ms per commit, some unit is pending or reserved at almost every instant.
A rejection must be true, so the waiters could never be rejected, and the queue was served at the restock rate.

## Options

Simulated time, `TestMixedLoadOnHotRowsFormsNoConvoy`, about 11,000 calls with a 2 s timeout. "All" adds exact
reads and read-then-write buyers. Each row adds to the one above, except the second.

| change | sold out with restocks | all |
|---|---|---|
| Restocks pass until the waiter has wounded one (2 ms) | 372 timed out | 3,458 (before read groups) |
| Instead, strict age order for both directions | 2,082 | 3,440 (before read groups) |
| Restocks pass until the oldest waiter has waited 100 ms | 250 | 714 |
| A drain per key that stops restocks of any age (after 60 ms; after 150 ms) | 33; 0 with p99 610 ms | 1,972; 1,405 |
| A prepare that needs units of a hot key moves its coordinator there (60 ms) | 0, p99 263 ms | 1,505 |
| Evaluate the waiters behind a blocked one while any of them can be rejected (60 ms) | 0, p99 263 ms | 0, p99 567 ms |
| The same with 120 ms (chosen) | 0, p99 157 ms | 0, p99 462 ms; with other message timing 1, p99 1,311 ms |
| A failed `Transact` holds only shared locks, which do not stop the next fetch | 0, p99 156 ms | 0, p99 643 ms with that other timing |
| Wound blocked restocks at once, and give the waiters their verdicts before the retry starts | 0, p99 156 ms | 0, p99 194 ms |

## What was wrong on the way

- Strict order looked like the fair answer and was the worst: each buyer-restock pair in the queue costs two
  commit times in series.
- Ordering the rejection before the restocks that arrive later does not help. The row really does hold
  reserved units at nearly every instant, so no true rejection exists until the inflow stops.
- Dispatch stopped at the first blocked waiter to save time. Waiters behind it kept a stale "needs units" flag,
  so every drain next to a reader ran to its 400 ms limit.

## Long queues

`sell-out` at 200,000 purchases a second collapsed: 32% were refused, and the hottest leader spent 91% of its time in `dispatchWaiters`.
Each release evaluated every waiter. Now a release evaluates waiters until eight have stayed blocked, and the rest get one pass for each
iteration of the event loop. That alone ended the refusals, and left a p99 of 564 ms.

## Many scarce rows

The rest is simulated time: that workload on 48 shards with 80,000 buyers and 10,000 refunds a second, of which 30% of the buyers are
rejected. A commit takes 27 ms, or 140 ms at a 20 ms round trip. Cells are the buyers' p99, with that of the refunds.

| Change | 1 ms | 20 ms |
|---|---|---|
| The start: a drain after 120 ms | 185 (48) | 3,035; 9,098 refused |
| Drain at once | 155 (136) | |
| Drain at once, and then open for 60 ms | 411 (311) | |
| Waiters wound blocked holders of any age | 4,058 | |
| Waiters stay at their own coordinators, and drain at once | 4,785 | |
| Stopped refunds move to the row's shard, and drain at once | 555 (368) | |
| The same after 30 ms, and refunds that are pinned elsewhere pass for 100 ms | 122 (77) | 2,929; 3,999 refused |
| Phases in multiples of the commit time | 123 (81) | 3,734; 1,348 refused |
| Waiters leave the client's window | | 4,471; 1,472 refused |
| A blocked buyer yields its units, once | 107 (71) | 839; none refused |
| Drain after a quarter of a commit time | 94 (81) | 754; none refused |
| A waiter prepares its other shards during the wait, and stops that after a blocked vote | 61 (58) | 533 |
| It yields after that vote instead, and prepares early once more (chosen) | 53 (54) | 484 |
| That, and drain at once | 51 (60) | 587 |
| That, without the last row, and stopped refunds prepare early too | 54 (45) | 619 |

From "The same after 30 ms" on, each row adds to the one above. My first guess for the 20 ms case was the fixed phases, and my second the window. The cause was a chain:
a buyer of two legs holds one row's last seat while it waits for the other row's drain, which waits for a third. The window and a separate
limit of 8,192 waiters stay, because 256 waiters of one client, or 1,024 of all, stopped the leader's other transactions.

Early prepares look like "waiters stay at their own coordinators", the worst row. The difference is who decides. The row's own leader grants
the seat and decides in one step, so it is never reserved, and a buyer whose other leg is sold out leaves the queue before it gets one. With
500 refunds a second they lowered the p99 from 61 to 39 ms. They cost the prepare records of buyers that are then rejected. One pair of real runs
had a p99 of 183 ms without them and 107 ms with them, at the same CPU time.

Wallets near zero, with amounts of all sizes flowing both ways, gained little: 20 such wallets have a p99 of 79 ms for buyers and 150 ms for
top-ups and transfers. A transfer can need the units of one row and be stopped by the drain of another.

Ordering a rejection before later refunds is not safe: a snapshot could then have such a refund without the purchase that the rejection follows.
