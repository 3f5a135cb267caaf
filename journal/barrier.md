# The timestamp barrier: one mechanism, and only for conflicting transactions

[A leader](shared-barriers.md) now runs the rounds of reads and restore points. The argument is unchanged.

## Problem

[Cuts](cuts.md) and [snapshot reads](snapshot-reads.md) each had their own arm, advance and release, on the leader and in the client. Both
withheld every answer of every shard whose clock was above their timestamp. With 100 exact reads a second in `full-release`, the p99 of checkouts
rose from 58 to 74 ms and that of availability from 29 to 40 ms. A read token could repeat that without end.

## The argument

Every transaction T has an interval in which it holds all its locks, from its last grant to its decision. An escrow block counts as a lock that T
holds. Any choice of one point in each interval is a strict serial order: conflicting intervals do not overlap, escrow admits every order of the
additions that do overlap, and each interval lies within its call.

For a read R at timestamp S, let p(S) be the first instant at which the clocks of all shards have reached S. It lies within R's call, because
S exceeds every clock at the arming. It never decreases with S. R is correct at p(S) if the writers of its keys have points on the right side.

- **A writer below S** took every vote and its timestamp from a clock below S, so it had all its locks before p(S).
- **A writer above S** is not decided before R's release, which follows p(S). So it still holds all its locks after p(S).

Give T the later of its last grant and the instant just after p(S), for the highest S of a read that covers T and excludes it. The second fact puts
that point within T's interval. For a read at S' that includes T, S < S' gives p(S) <= p(S'), and the first fact covers the grant, so the point is
not after p(S'). Timestamps order the points that coincide. A transaction that writes no covered key has no constraint, and is not delayed. That
includes rejections, bounds and other reads.

The argument needs one leader for each shard from the arming to the release. The release is answered after a log entry, which proves that, and makes
the advanced clock durable. No barrier is armed while an intent of an earlier leader is in recovery.

## Options

| Option | Why it was or was not taken |
|---|---|
| Delay the votes above S, on the read's own shards only | Wrong. T has voted on A below S, and has yet to lock on X, whose clock is not advanced. After the release W commits on A above S, its client then writes on X, and T reads that. R has T without W. A writer with a low vote on A and a high one on X also escapes. |
| Also keep those votes until the earlier writers are decided | The pause is then the slowest pending purchase, as with [read groups](read-groups.md), and overlapping reads can deadlock. |
| Contact only the coordinators of the pending writers | p(S) is then another function for each read, and two reads can form a cycle. A hot row has every shard as a coordinator anyway. |
| Withhold only the answers of the covered writers | Wrong. Such a writer has released its locks, so a read of its wallet reveals it. |
| **Advance all clocks, and defer the decisions that write a covered key** | Chosen. A cut is the same barrier with all keys, so nothing withholds answers any more. |

Every leader receives the 64-bit hashes of all covered keys, because any shard can coordinate their writers. Slots would be shorter, but ten keys would
then defer about 1% of the unrelated purchases.

A deferred attempt keeps its timestamp. With a new one, overlapping barriers could defer it for ever. It is therefore a writer like an intent: later
barriers wait for it, and it limits the resolved timestamp of feeds.

The price is that a deferral no longer overlaps the sync of a two-round decision. A commit in one round had no such overlap. A barrier still needs
three requests to every shard, and a read takes locks while any shard is down.

## What the unification removed

- A cut's advance no longer waits for a log entry, since the release makes the clock durable. Its deferrals are one sync shorter.
- A restore point was a snapshot read of no keys, with a whole cut as the fallback for distant clients. It is now a bare barrier, with the cut's timeout.
- The read role can no longer delay all transactions, except through the budget of [snapshots](snapshots.md).

## What was wrong on the way

Both were found by the simulator, whose clients send no timestamp hint.

- An intent that had waited for its own record stayed marked as suspended, so the release did not resume it (seed 163).
- A read returned a write that a crash then undid (seed 738). Barrier 1 deferred a two-round decision, and the read of barrier 2 waited for it. The
  decision thus followed the entry that confirmed barrier 2. Rows now also wait for the batch of their last own decision.

After that, 20,000 seeds with 3.2M calls passed. Without the deferral, random seeds fail for exact reads, backups, snapshots and restore points
within 300 runs each.

## Current behaviour in brief

A deferral lasts about one round. After the timeout below, the leader decides anyway and the barrier fails. It also fails if a leader changes.
All waiting clients [share the next barrier](shared-barriers.md). Only a cut's client runs the rounds itself.

| Use | Covered keys | Timeout of a deferral | Where the rows as of the timestamp are kept |
|---|---|---|---|
| A [barrier read](../docs/contention.md#reading-a-hot-counter) | The keys read | 20 ms to 1 s, by the time of a commit | Undo records in their leaders' memory |
| A [cut](../docs/architecture.md#cuts) | All | 100 ms to 1 s | A view on all three replicas |
| A [restore point](../docs/architecture.md#restore-points) | All | 100 ms to 1 s | Nowhere: the backup's feed has the transactions |

A leader keeps 16 MiB for all barrier reads, and discards the largest first.
