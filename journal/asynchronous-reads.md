# Reads off the event loop

One `Read` of 4,000 cold keys held a leader for 1.7 s and caused two elections, and a scan over deleted rows did the same.

## Rows

| Option | Result |
|---|---|
| A new verdict of the lock table | Rejected. A request that waits for the disk would sit in lock queues, and delay requests whose rows are cached. |
| Look up every key before handling a message | Chosen for reads. It doubles the lookups, which purchases should not pay. |
| Load after building the claims, before acquiring them | Chosen for transactions. The entries are already pinned, so cached rows cost nothing extra. |

A request is evaluated only once all its rows are in memory, so to the protocol the wait is a network delay. The one new race is a blind
write during a load: the store does not have it yet, and the loaded row must not replace it. The mutation `load-overwrites-later-write` covers that.

A new leader loads the rows of its prepared locks before it serves.

The simulator changes the set of cached rows over time, and fails on a blocking lookup. Two had remained. A fetch read its rows only once
it had its locks, by when the cache could have evicted them; it now copies them first. And an armed cut read the old value of a blind write:

| Option for that value | Result |
|---|---|
| Read it in the background, as of the write | Rejected. The capture must wait for those reads, and a steady stream of blind writes never lets them end. |
| Open a view when the cut is armed | Rejected. It lacks the writes between then and the cut. |
| While a cut is armed, blind writes load their rows too | Chosen. The arm request waits for the rows of the transactions already in progress. A value that is still missing abandons the cut. |

## Large values

The lock table copied every row that it loaded, so bounds, a validation or a transaction's guards on 4,096 rows of 256 KiB took 1 GiB.
Evaluating bounds and validations in steps would have left the transactions. No guard reads a value, so an entry now omits one above
2 KiB, unless a request has a budget for it. A fetch gets 256 KiB. A larger one learns its size, waits for its turn, and reads the rows again.
For 512 rows of 64 KiB, each of the other requests allocated 34 MB before, and allocates less than the test's limit of 4 MiB now.

## Snapshots and the log

Installing a snapshot waited for Pebble's manifest and for a checkpoint in progress.

| Option | Result |
|---|---|
| Give Raft the snapshot at once, and delay the log's next sync | Rejected. The log writes its pending changes when it closes, so a failed installation would lose both. |
| Keep handling Raft messages, and reset the log afterwards | Rejected. Terms, handshakes and exclusions could all change meanwhile, for a replica that cannot sync anyway. |
| Drop the peers' messages and stop the timers, but send signs of life | Chosen. To the protocol it is a pause, and the leader keeps its quorum. |

Opening a snapshot read its checkpoint record, and aborting one removed files. The applier read entries that memory lacked, and so did a
leader whose shard waited for a follower: 3,896 and 1,797 blocking reads in the test that now allows one. Both use the prefetch. That one
is the entry whose commit was not saved before a restart. Raft reads it, and the recovery has just put it in the page cache.

## Pages

Pebble skips deleted keys inside one call of `Next`, and its limit is a key, not a count. `ScanInternal` exposes tombstones, but needs a
snapshot and internal types. Sleeping in the `SkipPoint` callback paces the skip but does not bound it. So that callback counts keys and
then lowers the limit in place, which Pebble reads again for each key. `TestPageAmongDeletedRowsVisitsABoundedNumberOfKeys` fails if a
later version copies it. A page can then be empty, and the session continues from its next key.
