# The isolation of one shard expired a snapshot in use

**Found by** the independent test of the fix for [a pause](pause-expired-a-snapshot.md).

**Symptom.** One shard was cut off from all clients and all other shards for 70 s. A snapshot that was read each second on another shard then expired.

**Cause.** Its leader counted the time in which no renewal could arrive as idle time.

**Fix.** A leader with an open snapshot pings the other shards after 1 s without a message from a client or another shard. While 2 s pass without any message, the idle time starts again, as with a new leader. The limit of an hour stays.

**Cost.** An abandoned snapshot lasts for up to 65 s after such an isolation. That includes the outage of all other shards while no client sends anything. An idle leader with a snapshot pings all nodes once a second. Each message from outside the shard stores one time.

**What remains.** The snapshot still expires if another client or shard reaches the shard, as when two shards are cut off together. That shard cannot tell a snapshot in use behind the partition from an abandoned one beside a dead shard.
If it waited for all shards, each outage of one would keep abandoned snapshots on all others for an hour, where they are still readable and delay erasure.

**Tests.** `TestSnapshotOutlastsTheIsolationOfOneShard` with the mutation `isolation-expires-a-snapshot`, and `TestAbandonedSnapshotExpiresBesideAnIsolatedShard`. `TestKnownIssuePartitionExpiresASnapshotInUse` cuts off two shards, and is expected to fail.
