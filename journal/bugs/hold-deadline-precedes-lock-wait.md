# A hold that had waited for a lock expired early after a leader change

**Found by** an independent test of the transaction core.

**Symptom.** A hold of 4 s waited 3.2 s for a lock. After a restart of the leader it expired 0.8 s after its commit. `GetOutcome`, `ScanHolds` and backups had the same early deadline.

**Cause.** The expansion computed the stored deadline before the first attempt. The leader's timer started at the commit, but the next leader used the stored value.

**Fix.** The decision has the start of the timeouts. The coordinator sets the deadline from it in its own rows and in the operations for feeds, and so does a participant, also one whose
next leader receives the decision. Every copy thus has the same deadline. The decision record has a new flag and field, which belong to format 4.

| Rejected option | Reason |
|---|---|
| Repeat an attempt whose deadline is stale | It loses its locks, and never finishes if a shard is slower than the tolerance. |
| The hold's leader sets the deadline when it applies the decision | A continuous backup would have another deadline, and a decision that arrives after an outage would restart the timeout. |

**Cost.** With `commit_rounds=1`, a transaction with `hold` or `extend_hold` takes two rounds: a later leader could not derive the time of an intent's commit. A decision for such a transaction has 8 more bytes,
and its participants log their rows instead of a commit record. The test that required one round became `TestHoldsTakeTwoRoundsAndTheirEndsOne`.

**Tests.** `TestTimeoutOfDelayedHoldRunsFromItsCommitUnderTheNextLeader` and `TestTimeoutOfDelayedExtensionRunsFromItsCommitUnderTheNextLeader` in `internal/tester/scenarios`,
and the mutation `participant-keeps-prepared-deadline`.
