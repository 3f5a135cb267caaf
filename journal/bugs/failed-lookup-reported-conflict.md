# The repeat of a committed request was a conflict if the lookup of its ID failed

**Found by** an independent test of transactions, once.

**Symptom.** An exact repeat of a committed `CommitFetched` got `refused` with `conflict` after 15 ms, without a fault. On real processes, 435 of 8,535 repeats with timeouts of 1 to 15 ms did, and none of 4,272 with 10 s.
The timeout of the first sighting is not known.

**Cause.** After a conflict the session [looks up the ID](repeated-token-commit-refused.md). It took a lookup that timed out, was refused or found an expired ID for one that found no outcome.

**Fix and cost.** The call returns the refusal or error of the lookup. The same run then has no conflict in 9,210 repeats with short timeouts. Cost: none.

**Test.** `TestRecordedOutcomeTakesPrecedenceOverConflict`.
