# Repair

**Problem.** Only the file scrub asked the peers before it discarded a store. Every other read that met damage discarded it at once: a client's, the warm-up, a compaction, the comparison of rows and a state transfer.
The last two read every block, and at the worst time: on all replicas together, or while one is empty. An independent test lost all three stores of a shard to one bad block each, and filled a shared disk with one repair.

## Decision

Whatever finds damage only reports it to one record of the node. `internal/node/repair.go` alone discards files.

| The damage is found by | The replica | It discards its files once |
|---|---|---|
| Work that no request waits for | Keeps running, and hands over leadership | Both peers are available, or [damaged and acknowledging](bugs/stalled-followers-waited-for-each-other.md), it follows one that has no known damage, and the copy fits |
| A read that a request waits for, or rows that differ from both peers' | Reopens the same files, and then does the same | The same |
| The opening of its files, a second failure as a follower, or a leader that has abandoned its log | Cannot run, and tries again every 10 s | One peer has complete data and no known damage, and the copy fits |

The last row must not wait for ready peers: two such replicas would wait for each other, although the third can supply both.

A damaged replica votes and acknowledges, because its log or most of its rows are still good. It reports that it cannot lead, which the release of format 6 understands too. It still campaigns, since it may have the
only complete log, unless its rows are wrong. As a follower it [serves no rows](bugs/damaged-follower-served-rows.md). Wrong rows are the only damage that a restart would hide, so an empty file among the tables records it. A complete pass of the file scrub clears the other kinds, which may have been transient or in an obsolete segment.

A node announces its stop by reporting that it is not ready, waits 200 ms, and asks its peers again. Restarts, moves, resizes and the controller use the same predicate, `Status.CheckAvailable`.

## Options

| Option | Result |
|---|---|
| Return an error from each read | Not built. About ten callers in the engine hold locks or cursors during a read. A reopening releases all of them, and the client retries at another replica, whose block is intact. |
| Reopen after every failed read | Not enough, by reading: the warm-up and the compaction would meet the block again after each start. |
| Delete the damaged store to make room | Rejected. The source may have damage that nobody has read yet, and the store is then the only other copy of those rows. |
| The reserve of a move, per node on the disk | Rejected by reading: on a machine with many nodes it would block the repair of a store of a few MiB. The copy leaves its own size, up to a twentieth of the disk. |
| Repair only the damaged range, from a peer at an agreed log index | Not built. It needs a new message, and would remove the first limit below. |

## Limits

- Without an intact replica that has caught up, none is repaired. Two damaged replicas serve, but cannot supply a third that needs a state transfer. A read of a damaged row costs an election, and a store whose compactions fail eventually stops taking writes ([open](bugs/two-damaged-replicas-supply-no-third.md)).
- A damaged table is not rewritten, so its deleted values outlast `erasure_time` while the repair waits. The status shows that wait.
- A repair counts the [other copies on its disk](bugs/two-repairs-filled-one-disk.md) only for the nodes of its own cluster and host name.
- A stop that an operator signals directly asks nobody.
