# The node of an added shard ran on the log of a removed one

**Found by** an independent check of the known limits.

**Symptom.** With a copy of a removed node's files in its directory, an added node made its two correct peers wait for an operator, and the growth timed out.

**Cause.** A log names its cluster and its node, but not its group.

**Fix.** The first term of an added group exceeds all terms of the removed ones. While the cluster file lists `new_groups`, a node with a lower term in its log refuses to start, and names the directory.

**Test.** `TestNodeOfAnAddedShardRefusesTheLogOfARemovedOne` in `internal/ops/cluster`.
