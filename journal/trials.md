# Rejecting readers of a hot key without a turn

## Problem

In `bots-that-read`, 2,000 transactions a second read two or three of four scarce rows, and then cannot pay. Each took an exclusive turn, which lasted a whole commit, because a rejection aborts the successors of a hand-off.
So only 3% got their rejection before the timeout, and the buyers' p99 was 230 ms.

The operations of a `Transact` may depend on its reads, so its rejection is valid only if those were current. The store cannot skip them, but shared locks keep them current.

## Trials

Each leader counts the rejected readers of a key, and halves the count when a reader commits. From three, the key's fetches take shared advisory locks, and their commits begin with a *trial*.
A trial is an ordinary attempt, except that it takes shared locks on all the keys that it has read. It logs no intent.

- **If a guard fails,** the trial is decided as a rejection. It has validated every read and holds it under a shared lock, and the failed guard's key too. Those are the locks that a shard with a failure has always kept.
  The other shards used to keep exclusive ones, which no rejection needs.
- **If none fails,** the coordinator aborts the trial and begins an attempt with the usual locks and the same reads. A trial never commits, so nothing is written under a shared lock.
- The prepare record has the flag, so a new leader restores shared locks.

The counts only select the path. A transaction that has aborted five times takes a turn again, so the oldest one still makes progress.

## Options

Simulated time: 2,000 failing readers and 70 buyers a second on four rows, for 5 s. The right columns add 10 paying readers a second. Cells are the p99 in ms, with one value for each seed. All bots were rejected, except in the first row.

| Option | Buyers | Bots | Buyers beside paying readers | Paying readers |
|---|---|---|---|---|
| Turns | 191 | 2% answered | | |
| Trials until the second abort | 150, 167, 265 | 251, 276, 421 | 180, 241, 886 | 435, 510, 1,087 |
| Until the fifth (chosen) | 133, 138, 163 | 262, 273, 426 | 231, 231, 267 | 547, 581, 653 |
| That, and a conflict after a passed trial leads to a turn | 124, 133, 163 | 254, 262, 283 | 171, 311, 317 | 448, 467, 499 |
| That, from two rejections | 125, 144, 185 | 275, 278, 438 | 198, 202, 219 | 365, 372, 458 |
| That, and participants unlock before the rejection is durable | 104, 232, 388 | 253, 364, 469 | 133, 157, 217 | 234, 374, 383 |

The last three rows add mechanisms for gains within the spread of the seeds. These runs lacked the rule that regroups fetches after four failed turns. I had removed it as redundant, and restored it when
`TestInteractiveTransactionsStarveNoBuyer` showed that paying readers of several rows need it too.

The buyers' p99 comes from the first 400 ms, before the keys have three rejections: the first readers form hand-off chains, which abort each other. After that it is about 90 ms, which is one
[read group](read-groups.md): the pending additions, the clients' round trip, a round of votes and the decision.

A purchase that began just before a group's boundary can reach the row after the fetches, and revoke all their locks because it is older. So I gave groups a priority before their boundary, a *lead*.
These are the buyers' latencies in ms, over 11 s after the first second, and their maximum in the first second for six seeds:

| Option | Conflicts | p99 | Maximum | In the first second |
|---|--:|--:|--:|--:|
| No lead (kept) | 114 | 90 | 131 | 133 to 227 |
| A lead of 8 ms | 14 | 82 | 106 | 133 to 245 |
| A lead of 28 ms | 15 | 97 | 108 | |
| 8 ms, and participants unlock before the rejection is durable | 11 | 76 | 87 | |
| 8 ms, and trials from the first rejection | | | | 71 to 181 |

The lead gains little, and nothing in the first second. With it, the slowest buyer of `TestInteractiveTransactionsStarveNoBuyer` beside paying readers took 604 ms, against a limit of 600, so I left it out.
That case is near its limit either way: eight seeds gave 439 to 627 ms without the lead, and 459 to 603 with it.

The last row would send a queue of paying readers through a trial after any rejection. The one before it needs another message, which advances the participant's clock, and is not built.

On 144 nodes, all 14,067 bots of the workload were rejected, at a p50 of 109 ms and a p99 of 420 ms. All buyers committed, at 35 and 180 ms (one run, without the rule of four turns).
With that rule, at aec6740, another run had 249 ms for the bots and 133 ms for the buyers, whose first second had 171 ms and the others 52 to 119.

### The cost for paying readers

Simulated time until the last of 1,000 simultaneous readers of one row has its answer, by the share of them that cannot pay:

| | 5% | 20% | 50% | 80% |
|---|--:|--:|--:|--:|
| Turns | 2.8 s | 5.8 s | 8.5 s | 9.8 s |
| Trials | 2.8 s | 7.1 s | 4.7 s | 1.9 s |

At 20%, three rejections in a row send the whole queue through a trial. That rejects all its bots, but probably costs most payers their hand-off, which ends after three aborts.

## Tests

The simulator's scarce sale reads the stock rows, and its test requires passed trials. It detects `trial-commits` at seed 19 and `trial-validates-no-read` at seed 10. 3,000 seeds missed `restored-trial-is-exclusive`, so that has a scenario.

## Current behaviour in brief

Readers share a key's lock once it rejects about two of them for each that commits. Each commit then begins with a trial.
