# A resumed claim was rejected although a seat was free

**Found by** the [independent check](../independent-check.md), once in about 100 runs.

**Symptom.** A claim on three coaches was rejected with `no_candidate`, at a timestamp 7 above a concurrent release of a seat that fitted. A duplicate of its request was in progress.

**Cause.** A claim remembers each coach in which its search failed, until that row counts freed bits. Only a row with a queue counts them, so a deferred or parked claim must forget those searches at its next evaluation.
That happened in `resolveChoices`, which an evaluation skips while another copy of the ID holds the outcome row. The claim then entered the queues with its old searches, and trusted them.
If its other coaches had filled meanwhile, the rejection was false at every instant, against promise 5. A unit test shows that. For the recorded rejection, this cause is inferred from the duplicate.

**Fix.** Every evaluation of a request that is not queued begins by forgetting its searches.

**Test.** `TestResumedClaimSearchesAgainAfterAWaitForItsOutcomeRow`.
