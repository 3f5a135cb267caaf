# A failed start made the only intact directory outdated

**Found by** an independent test of the operator's tools.

**Symptom.** After one start on an incomplete copy or a mistyped path, every node refused its intact directory.

**Cause.** A directory was recorded as the latest before the replica had opened it.

**Fix and cost.** It is recorded once the join is synced, before the first acknowledgement. That blocks the event loop for two small file writes, once for each directory.

**Test.** `TestStartThatNeverRejoinsSupersedesNoDirectory`.
