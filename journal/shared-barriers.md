# Barriers that a leader runs

## Problem

Each client ran the three rounds of its own [barriers](barrier.md), at multiples of 25 ms times a power of two. That had three costs:

- Writers waited for the client's round trip. A read token that never released could delay every write of a key, and a distant client fell back to locks.
- A read waited for its interval, and then for every writer that had voted, although nearly all of those commit above its timestamp. So its tail was the interval plus the slowest purchase.
- The messages grew with the number of clients.

## Options

| Option | Why it was or was not taken |
|---|---|
| A read at a timestamp, without a barrier | Not strictly serializable. Even an addition depends on other shards: one read of its wallet closes the cycle. |
| Two rounds: pause all covered decisions, then release them above the highest clock | Correct for two-round commits, and one round shorter. An intent's timestamp is fixed by its votes, so `commit_rounds=1` would need the old protocol beside it. Not built. |
| Two rounds that defer only the attempts which arrive in between | It must defer all keys, because a covered writer can depend on an uncovered one. One slow shard would then delay everybody. Not built. |
| The leader also collects the rows | One client's large rows would exceed the limit of a shared barrier, and make all others take locks. Not built. |
| **The leader of shard 0 only supplies the timestamp** | Chosen. The client arms and reads the rows on their own shards, which delays nobody. |

Cuts keep their client as the driver. They are rare, have a budget, and need their timestamp before they are armed.

## Design

- Messages between shards can be duplicated, unlike a client's. So all three replies of a shard must have one term.
- A release is confirmed by a leadership check if the timestamp is within the clock that every successor starts from. An idle shard then syncs for every fourth barrier, and not for each.
- For the same reason a deposed leader may return rows up to that clock.
- The client arms its rows while the barrier starts. A shard refuses the read if its clock had already passed the timestamp, and the next attempt arms first.
- A *preview* tells the client the timestamp after the first round, so the rows are read during the other two.
- A shard asks the coordinators of its pending writers. One that still runs the attempt will commit it above the timestamp, so the read does not wait for it. It asks only once 64 or fewer remain.
- The next barrier begins once the previous one is armed, and at most every 8 ms.

## What each change gained

Simulated time, 16 shards with epochs, 15,000 purchases and 300 reads of hot rows a second, one seed. The purchases stayed at 23 or 24 ms, and their p99 at 32 or 33.

| Reads | p50 ms | p99 ms |
|---|--:|--:|
| The client runs the barrier | 49 | 67 |
| The leader runs one at a time, and shards ask the coordinators | 48 | 65 |
| With the preview, and a client that groups its reads for 2 ms instead of 5 | 38 | 51 |
| With the pipeline | 33 | 45 |
| With a query of at most 64 writers, and longer groups on a slow cluster (kept) | 34 | 55 |

On 144 real nodes, in single short runs. The host stole at most 0.5 cores. The last two rows are each from another host.

| Exact reads, p50/p99 ms | `back-office` | `full-release` |
|---|--:|--:|
| ac32cf6 | 71/145 | 58/100 |
| With the preview | 68/103 | 62/124 |
| With the pipeline | 47/73 | 43/67 |
| With the bounded query (kept), beside 73/148 for ac32cf6 | 60/128 | |

So the bound gave back most of the gain in the tail. A read of a row with more than 64 writers waits for its slowest one again, because only finished writers at the head of its list are removed.
A query for all writers could be cheap if the reads of one timestamp shared it, and kept their writers by coordinator. I did not build that.

## Two promises that became weaker

| Promise of the release | What the first shared barrier did | Now |
|---|---|---|
| A read waits 500 ms for a silent shard. | The leader of shard 0 detects the silence of the others, but nobody detected its own. A read made three attempts of 1 s, and a slow shard 0 lengthened them through the average duration. | All attempts of a read share 500 ms. That grows only if the shards of its rows answer slowly too. While shard 0 answers no probes, a read takes locks at once. |
| A writer waits about three commit times. | The deferral timeout followed the last barrier's duration, and doubled after a failure. Beside one slow shard, every writer of the rows waited for it, even one that did not use it. | The timeout follows the coordinator's own vote delay, as in the release. Barriers that a slow shard makes fail are suspended, and their reads take locks. |

The test of the first had used a call timeout of 1 s, which hid the longer attempts.

## Wrong guesses

- **Rounds between leaders would be faster than a client's.** Both wait for the relays, and the slowest of 48 shards takes about 10 ms at 200,000 purchases a second. Moving the driver gained nothing by itself. Overlapping the rounds did.
- **`distant-zones` collapsed because slow barriers failed, and its reads took locks.** Half of its purchases were unanswered. I made the deferral timeout follow the last barrier's duration, and it collapsed again.
  The cause was the query. The hottest route has 2,000 pending writers, and each of 47 replies was compared with all writers of all reads. The simulator has no CPU time, so it showed nothing.
  One row on six real shards reproduces it: the leaders took 114 us a commit, and take 29 with the bound.
