# The feed check failed a correct cluster after an interrupted run

**Found by** an independent test of the tester's verdict.

**Symptom.** `run --cluster --feed-consumers 1` reported an expiry "which no client sent".

**Cause.** The holds of the interrupted run expired during the next one, whose feed kept the stream IDs of every run.

**Fix.** It omits the expiries of earlier runs. Any other transaction of such a run still fails the check.

**Test.** `TestFeedOmitsOnlyTheExpiriesOfEarlierRuns`.
