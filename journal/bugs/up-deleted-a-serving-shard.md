# `cluster up` deleted all replicas of a serving shard

**Found by** the independent test of resharding.

**Symptom.** One copy of `cluster.yaml` cancelled a growth, and another finished it. With the first copy, `up` deleted the three directories of the added shard, and a third of the rows.

**Cause.** `DeleteRemovedNodes` trusted `removed_nodes`.

**Fix.** The list only names candidates. A node is stopped, and after a second poll deleted, only on [evidence from the logs](../topology-authority.md). Without that, `up` starts the host and deletes nothing. Agents use the same function.
An agent also keeps the files of a replaced catalog until the new one has committed a document.

**Cost.** Removed nodes keep their processes and files while a remaining shard has no leader.

**Test.** `TestCommandsRefuseAFileFromBeforeAGrowth` and `TestConcurrentCommandsDeleteRemovedNodesOnceALogConfirmsIt` in `internal/ops/cluster`, and `TestRemovalNeedsTheEvidenceOfCurrentLeaders`.
