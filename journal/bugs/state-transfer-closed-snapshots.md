# A state transfer closed a replica's snapshots

**Found by** a review of the documented lifetime of a snapshot.

**Symptom.** In a simulation, a replica caught up by a state transfer, and its peers then restarted. A read failed with "snapshot expired", although that replica had not restarted. A backup's cut uses the same views.

**Cause.** The replica closed all its views, although the store keeps them across a state transfer.

**Fix and cost.** It closes only those that the transferred state does not list as open. The others keep the replaced tables on disk until they close.

**Open.** A replica whose state transfer skips the opening of a snapshot never has its rows. A fix would transfer the whole shard again for each open snapshot, which was not tried. The read fails, and returns no wrong row.

**Test.** `TestSnapshotSurvivesAStateTransferToItsLastReplica`, and `TestViewIgnoresAStateTransfer` for the disk store. `TestKnownIssueReplicaThatMissedASnapshotCannotServeIt` is expected to fail.
