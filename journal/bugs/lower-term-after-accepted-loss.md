# The term fell after an accepted loss

**Found by** an independent test of the operator tools, and a review of the known bugs.

**Symptom.** Other shards and running clients ignored the shard's leader, and a row of another shard stayed locked across restarts.

**Cause.** The survivor did not know the last terms. Routers ignore a lower term, and a coordinator does not answer a query about a later one.

**Fix.** Every term of a [new history](../accepted-loss.md) is above all earlier ones. Two emptied replicas begin one without any command.

**Cost.** That of [a new history](../accepted-loss.md#cost), which expires every feed.

**Test.** `TestAcceptedLossLeavesShardsReachableAndRowsUnlocked` and `TestTwoEmptyDisksBeginNewHistory`.
