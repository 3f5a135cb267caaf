# The checker passed far too wide bounds, and skipped the replay of holds

**Found by** the independent test of the tester's verdicts.

**Symptom.** A proxy raised `highest` from 500 to 16,383 on rows that nothing wrote, and the run passed. A run with holds whose final scan failed was not replayed, so it was inconclusive despite a wrong read.

**Cause.** Only the bounds after the streams had to be exact. The checker took the final state as the only evidence that the run had looked up its holds.

**Fix and cost.** Bounds may pass a counter's initial value only in a direction in which some request of the history moves it, whatever its outcome. A hold counts for both directions. A limit on the width at a given time was rejected: no promise limits how long a shard takes to hear a decision, so it could fail a correct cluster on a saturated machine. Bounds that are too wide in a requested direction therefore still pass, until the cluster is idle. The check reads the history again only if no commit explains some bounds. The history also records that the lookups of holds are complete, and is then replayed without a final state.

**Tests.** `TestBoundsExceedTheInitialValueOnlyInARequestedDirection`, `TestHistoryWithAllHoldLookupsIsReplayedWithoutAFinalState`.
