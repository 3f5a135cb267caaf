# A state transfer closed a replica's snapshots

**Found by** a review of the documented lifetime of a snapshot.

**Symptom.** In a simulation, a replica caught up by a state transfer, and its peers then restarted. A read failed with "snapshot expired", although that replica had not restarted. A backup's cut uses the same views.

**Cause.** The replica closed all its views, although the store keeps them across a state transfer.

**Fix and cost.** It closes only those that the transferred state does not list as open. The others keep the replaced tables on disk until they close.

**Open.** A replica whose state transfer skips the opening of a snapshot never has its rows. The read fails, and returns no wrong row.

| Option | Result |
|---|---|
| An opening waits until all three replicas serve the snapshot | Tried. With one replica cut off, no snapshot opened, in six of six simulations. One fault would cause the failure that now needs three. |
| A state transfer includes the open snapshots | Not sufficient. Both peers can restart, one at a time, before the replica returns. The overwritten rows are then in no memory or file. |
| Peers take no checkpoint while a snapshot is open, and replay the opening | Rejected. An hour of log breaks the bounds on memory and on the time of a restart. |
| Views survive a restart | Not built. It would work, but is a new storage format, with its own recovery and erasure. |

**Test.** `TestSnapshotSurvivesAStateTransferToItsLastReplica`, and `TestViewIgnoresAStateTransfer` for the disk store. `TestKnownIssueReplicaThatMissedASnapshotCannotServeIt` is expected to fail.
