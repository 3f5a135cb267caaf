# A write limit instead of stalls

## Problem

A store frees space in steps: its write buffer at the end of a checkpoint, and level 0 at the end of a compaction. A leader took writes at full speed until neither had any, and then
[stalled](large-stores.md#stalls-under-a-sustained-overload) for the rest of the job. Its followers were in the same state, so a transfer of leadership only added unknown outcomes.

## What Pebble does (2.1.7)

- An ingestion is never stalled. `L0StopWritesThreshold` applies only when a memtable rotates.
- A compaction of level 0 takes the sublevels that exist at its start, up to about 500 MB, and frees none before its end.
- A level's score is its fill divided by that of the next, so the compactions of an overfull base level precede the next one of level 0.
- `EstimatedDebt` includes the work that follows a compaction of level 0, and assumes that no row replaces another. So it is not the time until a sublevel is free.

## Design

**The limit** is the free space divided by the time that the job would need without pauses, and the lower of two: one for the running checkpoint, and one for the running compaction.
A meter times each chunk between two pauses, so CPU shortage, reads and syncs all count. The age of the current chunk is added, so the limit falls on a stalled disk too.
The output of a compaction is predicted from that of the last one, and after a start from the store's compression. A fixed half was too low for large random values.
An ordinary load never reaches a limit that is defined in this way, however slowly its jobs are paced.

**Jobs stop pausing first,** at half of a checkpoint's limit and a third of a compaction's. That replaces the fixed 90 s before the 48th sublevel, which was too early for a small store and too late for a slow disk.

**Only half of a compaction's progress counts.** With all of it, the writes would use every free sublevel by its end. The next compaction would then be the largest and have none: 47, 1, 47. With none of it, the rate
falls to 37% in each cycle. With half it falls to 50%, and cycles converge on about 21 sublevels.

**Admission enforces it,** with a token bucket (`flow.WriteThrottle`). The existing queue then refuses the excess early, and reads do not wait. A start is charged its encoded size until the store reports the real bytes.
Prepares cannot wait, so they may run 250 ms ahead, and are then refused. Small transactions and small prepares each keep a quarter of the limit, whatever a large transaction or a migration has written.

**Only the leader's store counts.** A commit needs two logs and no follower's store, so a slow follower just applies later. The wait at 48 sublevels remains as its bound.
A leader that stays at its limit for 3 s leaves only for a faster store: one that has not been at half of its limit for four times the job's duration, and would not have been with just 8 free sublevels.
The first version lacked that last condition. I had assumed that equal disks reach their limits within one cycle, but a follower that had just compacted looked fast, and three of four shards on slow disks changed their leader once.
A return to the preferred leader checks only the first condition, because an ordinary peak can meet the second. Both are flags in the header, which earlier builds ignore.

| Rejected, without a measurement | Why |
|---|---|
| Delaying proposals, which covers every writer | Reads and votes would wait too, and late votes move a leader. |
| A rate by the sublevel count alone | It cannot tell a compaction that is paced from one that is slow, so it would limit an ordinary peak. |
| The lowest limit of the three replicas | One slow follower would slow its shard. |
| More than 48 sublevels | It postpones the stall and lengthens it. A store may have only 64 descriptors. |

## Measurements

One shard with `memory_bytes` of 16 MiB, random IDs and orders of 1,500 bytes. The machine had a load average of 35 to 80, and steal time was not recorded. Each figure is one run.

| Load | Build | Committed | Slowest second | Unknown | Changes of leader |
|---|---|--:|--:|--:|--:|
| 5,000 a second for 90 s, three nodes on one core | Before | 388,000 | 0, for up to 2 s | 2,128 | 8 |
| | After | 315,000 | 1,384 | 0 | 0 |
| The same, both builds at the same time | Before | 363,000 | 0, for 2 s | 174 | 8 |
| | After | 343,000 | 1,036 | 0 | 0 |
| The same, alone | The final build | 360,000 | Not kept | 0 | 0 |
| 1,000 a second for 100 s on a store of 230 MiB, with 35 ms for each writeback | Before | 85,000 | 0, for 14 s | 265 | about 9 |
| | None of the progress counts | 67,000 | 139 | 0 | 0 |
| | Half of it counts | 77,000 | 326 | 0 | 1 |
| | And the follower's latent pressure | 83,000 | 489 | 0 | 0 |
| | The final build | 44,000 | Above 0 | 0 | 0 |
| The same, both builds at the same time | Before | 87,000 | 0, for 12 s | 1,740 | about 10 |
| | The final build | 82,000 | 453 | 0 | 1 |

The runs on the slow disk began with different sublevel counts, which explains part of their differences. Those of the run with 44,000 were not kept. *Inferred:* its leader restarted with few free ones.
The reason for the last run's change of leader was not kept either. It may have been the return to the preferred leader after the restart. Two shards with 50 ms for each writeback went from 925 to 232 purchases a second during one compaction of 90 s, without a transfer.
Their median latency was 240 to 420 ms, after up to 1.9 s in the first seconds of the overload. With 100 ms on the leader alone, it left after 5 and 10 s in two runs, and the shard then took its whole load beside that follower.

A build that logged each engagement ran `crush` on 12 cores, before the latent pressure and the measured compression were added:

| Shards, purchases a second | Highest ratio of the writes to a checkpoint's limit | To a compaction's | Engagements | Stolen cores |
|---|--:|--:|--:|--:|
| 4, 100,000 for 70 s | 0.28 | 0.13 | 2, while it loaded the rows | 0.8 |
| 8, overloaded at 183,000 for 40 s | 0.48 | 0.14 | 0 | 0 |

The first of those charged a start with its cost, which is several times the bytes of a transaction with many keys. The second charged the encoded size.

## Tests

A third of the simulator's seeds from 10^6 can give the stores of a node, a shard or all shards a limit. The scenarios `TestWriteLimit…` check the rate, the reserve and the choice of the leader, and detect four mutations.
`expectPacing` checks both pacers of a real store just below and above the load at which they stop pausing.

## What remains

- A migration's import and the expiries of holds count against the limit, but do not wait for it. They can still fill a store.
- A follower can reach 48 sublevels before its leader does. If the leader then fails and the other follower is full too, the shard waits for a compaction as before.
- A compaction of level 0 rewrites the whole base level, so the sustained rate falls with the size of a checkpoint. Smaller compactions would need tables that share their boundaries.
- The limit was not measured under pressure with full-size buffers, or on a disk that was really saturated.
