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
- A shard asks the coordinators of its pending writers. One that still runs the attempt will commit it above the timestamp, so the read does not wait for it.
- The next barrier begins once the previous one is armed, and at most every 8 ms.

## What each change gained

Simulated time, 16 shards with epochs, 15,000 purchases and 300 reads of hot rows a second, one seed. The purchases stayed at 23 or 24 ms, and their p99 at 32 or 33.

| Reads | p50 ms | p99 ms |
|---|--:|--:|
| The client runs the barrier | 49 | 67 |
| The leader runs one at a time, and shards ask the coordinators | 48 | 65 |
| With the preview, and a client that groups its reads for 2 ms instead of 5 | 38 | 51 |
| With the pipeline | 33 | 45 |

## Wrong guesses

- **Rounds between leaders would be faster than a client's.** Both wait for the relays, and the slowest of 48 shards takes about 10 ms at 200,000 purchases a second. Moving the driver gained nothing by itself. Overlapping the rounds did.
- **A slow barrier should fail early, so that its reads take locks.** The client had that rule, and I kept it. `distant-zones` then collapsed in its one run, with half of the purchases unanswered. A lock waits for the same slow shard, with all writers behind it.
  The deferral timeout now follows the duration of the last barrier, and doubles after a failure. I did not prove that this rule was the cause.
