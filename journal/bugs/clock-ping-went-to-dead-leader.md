# Snapshots and feeds failed after an accepted loss beside a dead leader

**Found by** an independent test of client histories.

**Symptom.** After `force-rejoin`, with the former leader still down, `snapshot open`, `export`, `feed create` and a read with `min_timestamp` failed on a healthy shard until a transaction spanned both shards.

**Cause.** The new history's clock is beyond the budget for clients' timestamps, so another shard must learn it from a pong. That shard pinged only the last leader that it knew, and only unfinished commits made it look for a successor.

**Fix.** It pings all three replicas of each shard. The same script then has no failure. Cost: three times as many of these pings, at the same limited rate.

**Test.** `TestClockOfANewHistoryReachesAShardThatKnowsOnlyADeadLeader`.
