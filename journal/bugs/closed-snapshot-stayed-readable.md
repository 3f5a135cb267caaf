# A follower served a closed snapshot

**Found by:** review of the documented limits. The API's test repeated the close until it took effect.

**Symptom.** After `CloseSnapshot` had returned, a read succeeded, with the snapshot's correct rows.

**Cause.** A follower that misses the close learns of it only from its log. The leader also answered the close before it was durable.

**Fix and cost.** A read first asks the leader whether the snapshot is open, which adds a round trip. Without a leader it waits for up to 1 s, or a quarter of its timeout. A close waits for its batch.

**Open.** A close that reaches no leader within 1 s still succeeds, and that shard lets the snapshot expire. A read that reaches no leader, or a deposed one, is served by any replica that has the snapshot. That replica cannot tell a missed close from none, so refusing would stop every export in an outage, to withhold correct rows.

**Test.** `TestFollowerThatMissedTheCloseServesNoSnapshot`; `testSnapshot` closes once. `TestSnapshotClosedDuringAnOutageIsExpired` is expected to fail.
