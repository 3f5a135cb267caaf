# After a failover, short holds waited for the scan of all others

**Found by** the independent test of limits.

**Symptom.** A shard had 1.5 million holds of 30 minutes. After a change of leader, holds of 5 s expired 10 to 11.5 s late.

**Cause.** A new leader restores its timers by a scan in the order of the IDs, so the newest UUIDv7 came last. The store also paused for three times the duration of each page, as it does for clients' scans.

**Fix.** The scan alternates between both ends, where the newest short holds and the oldest long ones are, and its pages are exempt from the pauses. In single runs on a busy machine, the delay was 4.8 s without the pauses alone, and 0.4 s with both changes.

**Cost.** After a change of leader, the scan can use a whole core instead of a quarter, and other scans of that shard share the worker with it.

**Limit.** A hold in the middle of the range, as with random IDs, can still wait for the whole scan, so for about 5 s here. Only an index by deadline, or timers on the followers, would remove that, and either costs every hold a write or memory on three replicas.

**Tests.** `TestNewLeaderRestoresTheOldestAndNewestHoldsFirst` with its mutation, and `TestUrgentScanIgnoresThePauseAfterAnotherPage`.
