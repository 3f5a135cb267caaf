# A follower with a full disk leaked memory at each aborted state transfer

**Found by:** independent test of the [fix for stalled followers](stalled-catch-up-delayed-erasure.md), which made such aborts periodic.

**Symptom.** With `erasure_time=30s`, the follower grew from 59 to 162 MiB in 34 aborts.

**Cause.** A staging job that waits for disk space does not end when it is cancelled. Each new transfer added one, with its chunks.

**Fix.** A transfer accepts no chunk until the aborted ones have been discarded, so at most one job waits.

**Test.** `TestAbortRemovesStagedTablesWhileAWriteWaitsForSpace`.
