# Two damaged replicas cannot supply a third (open)

**Found by** the independent tests of replicas and of [repairs](../repair.md).

**Symptom.** Two replicas each have one bad block, and the third needs a state transfer. None is repaired. After about 80 MB of writes to the damaged range all commits ended as unknown, while both reported that they were ready.

**Cause.** A state transfer is one replica's whole checkpoint, and ends at its bad block. No compaction passes that block either, so checkpoints eventually wait, and no entry is applied.

**Fixed.** A damaged replica whose store is full no longer reports that it is ready or serving. It still counts toward the quorum of a peer's repair. The outage remains.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Take the rest of the transfer from the other replica's checkpoint, and replay the log over both parts | The checkpoints have different indexes. Until the replay passes the later one, the store is no state of the log, and cuts, comparisons of rows and a later state transfer would read it. A crash would have to preserve that fact. |
| Fill the gap from the third replica's old store | Nothing shows which rows of the gap have changed since, because that part of the log is gone. |
| Drop the damaged table, or skip its block | Rows would be absent or outdated without an error. |
| Allow more sublevels in a damaged store | It only postpones the stop, and reads and open files grow without a bound. |

**What a fix needs.** Both replicas must hold a checkpoint at one index, which a log entry has to request before either store is full. The sender then fetches each range that it cannot read from its peer's checkpoint,
and the receiver stays unchanged. That takes a new entry and two messages behind the version gate, and a checkpoint reader that starts at a key and returns the bounds of a bad block.

**Tests.** `TestDamagedReplicasWithFullStoresAreNotReady`, and `TestKnownIssueTwoDamagedReplicasSupplyNoEmptyOne`, which is expected to fail.
