# `puckett run` did not query outcomes again

**Found by** an independent review of the tester.

**Symptom and cause.** An ID had a second answer only from a duplicate within `duplicate_delay`. A store that forgot outcomes later passed promise 4.

**Fix.** Each generator calls `GetOutcome` after its streams, and `final_outcomes` compares the answers. An expired ID is accepted only with `outcome_retention`.

**Limit and cost.** A query costs about as much as a small commit, so a worker queries at most 100,000 IDs, evenly spaced. They count among the checked operations.

**Tests.** `TestRunQueriesEachFinalOutcomeAgain`, `TestSampleOfIDsIsEvenlySpaced`.
