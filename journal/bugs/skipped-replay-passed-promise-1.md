# The HTML report passed promise 1 without a replay

**Found by** an independent review of the tester.

**Symptom and cause.** An unresolved ID prevents the replay. The run was `inconclusive`, but `serializability` counted as not exercised, so promise 1 showed `pass` from `replica_agreement` alone.

**Fix and cost.** `serializability` and `atomicity` are then `inconclusive`, and so are their promises. No cost.

**Test.** `TestPromisesOfASkippedReplayAreInconclusive`.
