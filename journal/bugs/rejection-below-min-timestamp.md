# A rejection had a timestamp below its `min_timestamp`

**Found by** the [independent check](../independent-check.md), once in its first 16 runs.

**Symptom.** A rejected commit had a timestamp 3 below the `min_timestamp` of its request. The rejection itself was true.

**Cause.** A rejection has the timestamp of the participant's vote, and a prepare raises the participant's clock to the coordinator's. A [list of prepares](../grouped-prepares.md) has one clock,
which the coordinator read when it added the first. A later request of the same iteration could raise the clock after that.

**Fix.** The coordinator reads the clock when it sends the list. The message is unchanged.

**Test.** `TestGroupsRejectAtTheMinTimestampOfEachPrepare`.
