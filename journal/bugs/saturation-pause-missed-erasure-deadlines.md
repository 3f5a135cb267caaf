# The pause for saturated hosts missed the deadlines of erasure

**Found by** the independent test of starts and migrations, before the pause was released.

**Symptom.** On a saturated host, a deleted value outlived an `erasure_time` of 15 s by 14 s, and with one of 1 minute a migration of 20 MB repeated forever.

**Cause.** Copies and purges [paused](../migration-pacing.md) up to 100 ms after each page, whatever their deadline.

**Fix.** With `erasure_time` they do not pause for saturated hosts.

**Cost.** Such a cluster's migrations compete with a returning zone, as in the previous release.

**Test.** `TestHandoverMeetsErasureDeadlinesOnSaturatedHosts`, with a mutation.
