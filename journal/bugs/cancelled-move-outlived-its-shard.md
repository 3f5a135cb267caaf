# The copy of a cancelled move outlived `erasure_time` once its shard was removed

**Found by** the author of resharding, as a known limit.

**Symptom.** The rows in the directory of a cancelled destination stayed for ever after a shrink had removed their shard. So did an unused copy of a restored cluster.

**Cause.** The erasure examined only the nodes of the cluster file, and needed their current instance as evidence.

**Fix.** It also examines the directories and records of other addresses, and erases them once [the logs confirm the removal](../topology-authority.md). With a file that lacks a later growth it reports that instead.

**Limit.** A host that still has the file from before the shrink erases nothing.

**Test.** `TestCopyOfACancelledMoveIsErasedAfterTheRemovalOfItsShard` in `internal/ops/cluster`.
