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
