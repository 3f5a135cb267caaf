# Buyers of rows that are sold out and receive returns

## Problem

Checkouts in `full-release` had a p99 of 59 ms beside purchases with 34, `sell-out` had 98 ms at 200,000 a second, and a steep mix had 627 ms.

I modelled all three in simulated time, on 24 shards with relays and three clients. A purchase without contention takes 19 ms there, and 29 ms on the slower network of the steep mix.

| Model | Load a second | Rows |
|---|---|---|
| Release | 25,000 holds of 2 s, half of which return their seats | 1,000 of 100 seats, Zipf 1 |
| Sell-out | 50,000 purchases, 2,500 refunds, 300 restocks | 1,000 of 400 seats, Zipf 1 |
| Steep | 15,000 holds, of which 80% return; 6,000 purchases, 200 restocks | 300 of 1,000 seats, Zipf 1.3 |

A certain rejection took 26 ms: four messages and two syncs. But 20% of the buyers of the first model, and over a quarter of the second's, met a row with an undecided return or reservation.
They were redirected to its shard, after an attempt on all their shards: eight messages and two syncs, or 37 ms. The p99 was a redirect plus a wait.

## Options

Cells are the buyers' p99 in ms, from single seeds. The steep model varies by a factor of two or more between runs while its queues chain.

| Change | Release | Sell-out | Steep |
|---|--:|--:|--:|
| The start | 54 | 58 | 667 |
| 1. [A failed vote needs no sync](early-commit.md) | 52 | 56 | 235 |
| 2. That, and [early commits](early-commit.md) | 48 | 54 | 291 |
| 2, and buyers wait at the participant instead of being redirected | 2,820 | 2,282 | 944 |
| 3. 2, and the client remembers redirects | 42 | 41 | 668 |
| 3, and the coordinator applies a return last | | | 193 |
| That, and drains stop pinned returns at once | | | 129 |
| That, and drains wound older returns at once | | | 616 |
| 4. 3, and step 2 waits for the coordinator's own units | 41 | 42 | 109 |
| 4, returns last, and drains stop pinned returns | 41 | 41 | 115 |
| That, and a buyer that must wait in step 3 starts again | 40 | 40 | 99 |
| 4, returns last, pinned returns stopped, drains without a delay, and remembered redirects of returns | 40 | 41 | 290 |
| 4, drains stop all returns, and a stopped return is not redirected (chosen) | 40 | 40 | 90 |

- **Remembered redirects** had [gained little](scarce-units.md#remembering-redirects-did-not-pay) before. Here they remove nine redirects in ten, and a fifth of the prepares of the second model.
  A redirect applies for 500 ms and to at most 1,024 commits, so that one returned seat cannot send a whole crush to one coordinator. I did not tune either limit.
- **The chains** of the steep mix came from step 2 of [scarce units](scarce-units.md). A buyer reserved the seat of its second leg, and then waited for its first. The second row's buyers waited for that reservation, while holding seats of a third.
  My first guess was the returns, which passed drains if they were pinned.
- With the chains gone, a drain can stop every return where it is. That removes the redirect of returns, and the releases' p99 in the first model fell from 78 to 38 ms.
- A return whose vote has not been sent cannot have committed, so a buyer could be rejected before it. I did not build that: the return's timestamp can be below that of a sale which the rejection has seen.

## Results

144 nodes on an otherwise idle machine. The first column is from the earlier entries; the others are single runs with the verdict `pass` and at most 0.2 stolen cores. The commits also differ in their log
encoding and other changes, so only the table above separates the gains. Cells are the p99 in ms.

| | Before | A run of 15 to 24 s | Full length, aec6740 |
|---|--:|--:|--:|
| `full-release`: checkouts | 59 | 47 | 48 |
| Their worst second, in which the first holds expire | 145 | 70 | 65 |
| Availability | 18 | 18 | 20 |
| Exact reads | 87 | 80 | 94 |
| `sell-out` at 200,000 a second: buyers | 98 | 46 | 43 |
| Its restocks, which drains stop | | 63 | 59 |

On a shared machine with one stolen core, the steep mix had 118 ms instead of 627, at a round trip of 3 to 4 ms. None of its exact reads timed out, against 14%.

## Current behaviour in brief

A buyer that must wait on a hot row is *redirected* to the row's shard, which coordinates it. For 500 ms the client sends up to 1,024 others there directly.
