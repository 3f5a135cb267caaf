# The feed check failed a correct cluster after an interrupted run

**Found by** an independent test of the tester's verdict.

**Symptom.** `run --cluster --feed-consumers 1` reported an expiry "which no client sent".

**Cause.** The holds of the interrupted run expired during the next one, whose feed kept the stream IDs of every run.

**Fix.** It omits the expiries of earlier runs. Any other transaction of such a run still fails the check.
A review found that this also hid a feed that delivered the failed reversals of such an expiry. So one that changes a row of the present run is not omitted. The order and the number of deliveries of the omitted ones are not checked.

**Test.** `TestFeedOmitsOnlyTheExpiriesOfEarlierRuns`, `TestFeedKeepsAnEarlierExpiryThatChangesALoadedRow`.
