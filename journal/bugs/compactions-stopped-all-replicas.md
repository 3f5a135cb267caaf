# Compactions stopped all replicas together

**Found by** the independent test of limits.

**Symptom.** With random IDs under overload, or on a slow disk, a shard alternated between its full rate and up to 18 s without a commit. Leadership moved among the replicas, and hundreds of purchases ended as `unknown`.

**Cause.** A checkpoint waited at 48 sublevels, the next buffer filled, and the replica applied nothing until a whole compaction had ended. Admission knew nothing of that, and all replicas have the same debt.

**Fix.** The store derives a [write limit](../write-limit.md) from its free space and the measured speed of its jobs. A leader admits no more, and leaves only for a follower whose store has been far from its own limit.

**Cost.** Refusals begin before the store is full, so a short overload commits less. The design's entry has the figures.

**Test.** `TestLeaderKeepsItsWritesAtTheLimitOfItsStore`, `TestWriteLimitFallsGraduallyWhileACompactionIsLate` and `TestLeaderAtItsWriteLimitLeavesOnlyForAFasterStore`.
