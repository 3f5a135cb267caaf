# A resumed claim was rejected although a seat was free

**Found by** the [independent check](../independent-check.md), once in about 100 runs.

**Symptom.** A claim on three coaches was rejected with `no_candidate`, at a timestamp 7 above a concurrent release of a seat that fitted. A duplicate of its request was in progress.

**Cause.** A claim remembers each coach in which its search failed, until that row counts freed bits. Only a row with a queue counts them, so a deferred or parked claim must forget those searches at its next evaluation.
That happened in `resolveChoices`, which an evaluation skips while another copy of the ID holds the outcome row. The claim then entered the queues with its old searches, and trusted them.
If its other coaches had filled meanwhile, the rejection was false at every instant, against promise 5.

**Fix.** Every evaluation of a request that is not queued begins by forgetting its searches.

**Was it the recorded one?** The nodes' state in that run is lost, so the evidence is indirect.

- With the fix undone, a scenario of plain requests gives every recorded feature: three coaches, a copy of the request, and `no_candidate` just after a release. The copy must end without an outcome, and another buyer must take the seat that it had reserved.
- An instrumented build with the fix undone ran as real processes, with over half of the commits duplicated. In 30,233 commits a claim resumed behind its copy with old searches 49 times. None met a release in that interval, which fits a symptom that showed once in 100 runs.
- No twin was found. Every other path that frees a bit counts it or evaluates from the start, and a failure gets its timestamp in the step that finds it. The lock table's invariants now compare each cached search of a queued claim with a new one, in every simulation and scenario.

**Tests.** `TestResumedClaimSearchesAgainAfterAWaitForItsOutcomeRow`, `TestClaimRuleResumedClaimBehindItsCopyFindsAReleasedSeat`, and the mutation `resumed-claim-keeps-failed-searches`.
