# A rollback of a whole machine can go unnoticed (open)

**Found by** the simulator, at seed 706651, and a review of the fault model.

**Symptom.** A replica on an old disk and a lagging peer elect a leader without commits that the third replica has. The old disk comes with a matching restart marker, with the memory of its VM, or on a machine without the record of a later move or accepted loss.

**What is fixed.** A marker that is a [copy or from an earlier boot](restored-marker-was-trusted.md) proves nothing, and the [write record](outdated-copy-at-same-path.md) exposes an old disk unless the cluster directory is rolled back with it.

**Why the rest is open.** The two machines have exactly a state in which they had to serve earlier, and reach nobody who knows more. A marker cannot reject a later copy either, since a crash between a sync and the marker leaves the same pair. A fix needs a counter outside the machines, or both peers at every restart, with which one dead node would stop the shard. Requiring both peers for any disk without a record would do that to every node with a read-only cluster directory, and would still miss a restored record.

**Test.** `TestKnownIssueRollbackWithoutEvidenceLosesCommits` has the schedule that the random faults omit since that seed. It and `TestKnownIssueRollbackOfTheRecordOfALoss` are expected to fail, as are the tests of these variants:

| Variant | Why no rule can refuse it | Test |
|---|---|---|
| A VM returns with its memory | The process cannot tell that from a pause, after which it must serve with one peer. Only the hypervisor knows. A node [notices](../evidence-for-a-start.md#a-restored-virtual-machine) where that has a VMClock device. | `TestKnownIssueRestoredMemoryLosesCommits` |
| Two former holders return from before their moves | Both machines have the state of a process restart before the moves. The seals were on the disks that were rolled back. | `TestKnownIssueTwoFormerInstancesLoseCommits` |
| A former holder with a confirmed exclusion meets a peer's empty disk | That is the state in which exclusion must resume the shard. On real machines, the peer's `cluster.moves.json` must be lost too. | `TestKnownIssueFormerInstanceBesideAnEmptyDiskLosesCommits` |
