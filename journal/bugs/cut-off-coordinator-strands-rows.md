# A cut-off coordinator strands prepared rows on healthy shards (open)

**Found by:** review of the documented limits.

**Symptom.** While the majority of a coordinator's shard is unreachable, requests that need the locks or units of its prepared transactions are refused as `in_doubt`. So are exact reads of those rows.

**Cause.** A participant that has voted sees the same messages in two runs. In one, the coordinator has committed and answered its client. In the other, it has aborted and refused. Releasing the row loses a commit in the first, and applying the write applies part of a refused transaction in the second.

**Fix.** None exists while one group records the decision. Any other quorum can be cut off too. The loss of one node strands nothing, a request is refused instead of queued, and an addition strands only its own units.

**Test.** `TestCutOffCoordinatorLeavesHealthyRowsWritable`, as an expected failure. It requires that the other units still sell.
