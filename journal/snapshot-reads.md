# Snapshot reads: exact reads of hot rows without locks

The [timestamp barrier](barrier.md) has since replaced the withheld answers, and these are now called barrier reads.

## Problem

[Read groups](read-groups.md) bounded the damage of exact reads, but each group still stopped the additions for a whole commit. `browse` had
a p99 of 71 ms for purchases and 269 ms for reads. `distant-zones` at 200,000 purchases and 500 reads a second collapsed: 37% of the
purchases were refused, and the final scan of a 5 s run took 100 s. Part of that was the [quadratic queue](escrow-drain.md#long-queues).

The floor with locks is about 55 ms at p99. A pause lasts until the slowest pending purchase is decided, and a purchase that arrives at its
start then needs a commit of its own.

## Options

A read at a timestamp is serializable but not strict ([commit-protocol.md](commit-protocol.md)): it can have W2 without a W1 that was
answered before W2 began. Without clocks, something must keep W1 from completing until every included transaction has all its locks.
Only the last option was built.

| Option | Why it was or was not taken |
|---|---|
| Grant later additions, and hold their votes until the earlier ones are decided | Saves one sync of the pause. Each read is still a serial stage for the writers, so groups remain. |
| Ask the coordinators of the pending additions which are decided, and delay the others | A hot row's additions have every shard as coordinator, so it is a global round anyway. Overlapping reads could delay one transaction for ever. |
| One round: each leader records its clock, and holds all output until a release | The shortest hold, but the cut is a vector. No single timestamp orders the read, which the API and the checker need. |
| The client picks the timestamp first, as a backup does | One more round, and concurrent clients invalidate each other's timestamps. |
| **Each leader arms a threshold above its own clock; the timestamp is their maximum** | Chosen. Arming cannot fail, and nothing is held before the clocks advance. |

A hold waits for one round and never for a transaction, so holds do not add up. It overlaps the sync of the held decision.

The price is three requests to every shard for each snapshot, and that a snapshot needs every shard. Reads therefore share snapshots, only
reads that would stop additions take one, and locks remain as the fallback. `disable_snapshot_reads` selects them.

## Results

144 nodes, 2.8M rows, 4 or 5 s, single runs. Other jobs shared the machine; runs in which the host withheld more than a core are left out.

| Run | p99 of purchases, ms | p99 of exact reads, ms |
|---|--:|--:|
| `browse` | 37 | 70 |
| `distant-zones` at 200,000/s, quiet seconds | 51 to 59 | 164 |
| The same without its exact reads | 45 to 50 | |

Later runs of `browse`, on a slower and busier machine and with other changes, had 48 to 75 and 104 to 124 ms. Its median had also risen,
from 22 to 34 ms or more, and the cause was not separated from the noise.

So holds cost about 6 ms at p99 with a 3 ms round trip, and 2 ms in the simulator. There, `TestMixedLoadOnHotRowsFormsNoConvoy/exact_reads` went from 54 to 33 ms.

With 10,000 reads a second in the simulator, 1% of the reads failed validation on a cold key, and their reruns locked the hot ones. Letting the
first rerun take a snapshot lowered the purchases' p99 from 45 to 36 ms.

## What was wrong on the way

- Seed 864 failed at once: a write had exactly the snapshot's timestamp, and nothing orders a tie. With concurrent snapshots that is common,
  because the other one's advance puts every clock just below. Writes now skip multiples of 1,024, and snapshots use only those.
- Resent requests could arm one leader and confirm at its successor, whose clock passed the timestamp late. A snapshot sends each request once,
  and fails instead.
- A client whose round trip exceeded the hold timeout held the answers of all shards at every attempt, and never succeeded. In the simulator, ten
  readers at 60 ms stalled another shard 15 times in 5 s. The arm response now has the timeout, and a client whose last snapshot failed stops after
  an arm round that took longer. A reader just below the timeout still delays every shard's answers by its round trip, for up to a third of the time.

## Not tried

- Holding by the clock of each answer instead of its batch would spare the decisions made before the advance.
- Paced leaders and clients add about half of the hold. They could poll during it, at a cost in CPU time.
- A read waits for the slowest writer that had voted, although most of those are decided above its timestamp.

## A stale read from a deposed leader

One simulation in about 43,000 found a read without an acknowledged delete. The snapshot was confirmed while the read waited for a prepared branch.
The leader was then deposed, its successor applied the commit, and the coordinator forgot it. The old leader asked, was told to abort, and answered. Scans
and cuts are safe because they wait for a batch after their writers. The read now does so too, but only while an abort's batch is not applied, since
nearly every read of a hot row waits for a writer. `TestSnapshotReadAfterAnAbortWaitsForABatch` has the schedule.
