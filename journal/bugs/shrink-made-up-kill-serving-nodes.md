# The end of a shrink made a waiting `cluster up` kill serving nodes

**Found by** the independent check of recorded histories.

**Symptom.** `up` waited for a slow node while a shrink deleted a shard. It took the exit of the removed nodes for a failure and killed all nodes that it had started, or it panicked.

**Cause.** The wait excused only the exit of a node that had moved, and addresses from the earlier file indexed the shorter list of the reloaded one.

**Fix.** The waits skip a node whose group the reloaded file no longer has. `Config.FindNode` is the lookup for an address from an earlier file.

**Test.** `TestWaitForStartedNodesExcusesTheRemovedOnes` in `internal/ops/cluster`.
