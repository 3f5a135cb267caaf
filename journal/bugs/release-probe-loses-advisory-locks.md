# A read-then-write transaction with a release starved on a hot row

**Found by** an independent test of the transaction core.

**Symptom.** Beside six other writers of one row, a transaction that read the row and released a hold had 1,500 to 1,800 conflicts in 15 s, although it was the oldest.

**Cause.** A release begins with a probe attempt, whose verdict released the advisory locks like any other. The next reader took the turn, and the real attempt found its read stale.

**Fix.** A flag in the branch request marks a probe, and its owner keeps the advisory locks. The next attempt releases them, or the decision or abort if the probe is the last attempt. The same transactions now commit at their first attempt.

**Cost.** Such a transaction keeps its turn for one more vote.

**Test.** `TestProbeOfReleaseKeepsAdvisoryLocksUntilTheTransactionEnds` in `internal/core/txn`.
