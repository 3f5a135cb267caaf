# An excluded replica cannot replace a failed one (open)

**Found by** a review of the documented limits.

**Symptom.** A and B exclude C. B fails and C returns, and the shard waits for B.

**Why it is open.** Suppose that A and C may resume. In one run they commit, C stops, A reboots on a copy from the exclusion, and B returns. In another they commit nothing, and A reboots on its current disk. A and B have the same state in both. Exclusion exists so that they serve in the second run, so they would lose commits in the first, with only one old disk. Without exclusion, any reboot beside a dead replica would wait instead. A record outside the data directory, as for an override, tells the runs apart only if it is on another disk, which it is not by default.

**Test.** `TestKnownIssueExcludedReplicaCannotReplaceSurvivor` is expected to fail. `TestReplaceHostEndsTheWaitOfAnExcludedReplicaWithoutLoss` shows on real processes that `replace-host` ends the wait, without `--accept-data-loss` or a new history.
