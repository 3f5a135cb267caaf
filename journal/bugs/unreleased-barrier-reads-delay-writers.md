# Unreleased barrier reads delay every write of a key

**Found by:** review of the read role's limits.

**Symptom.** A client of the binary protocol with the read token arms barrier reads in a loop, and releases none. The [median write of the covered key](../suspected-limits.md#what-a-read-token-can-delay) took 23 ms instead of 1.8 ms. All committed.

**Cause.** Each barrier defers a decision until its timeout of 20 ms to 1 s. Unlike snapshots, barrier reads have no budget for that time.

**Open.** No fix was attempted. With a shared budget, one client could make all exact reads take locks, which delays the same writers more. A budget for each token needs the token's identity in the transaction layer.

**Test.** The expected failure `TestKnownIssueUnreleasedBarrierReadsDeferEveryCommit`.
