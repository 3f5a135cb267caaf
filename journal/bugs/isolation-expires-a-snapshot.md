# The isolation of one shard expires a snapshot in use

**Found by** the independent test of the fix for [a pause](pause-expired-a-snapshot.md). It is open.

**Symptom.** One shard is cut off from all clients and all other shards for 70 s. A snapshot that is read each second on another shard then expires.

**Cause.** Its leader counts the time in which no renewal could arrive as idle time.

**Failed attempt** (33dc26f1). A leader with a snapshot pinged the other shards, and restarted the idle time while no client or shard sent anything. That kept the snapshot of a fully isolated shard.
But a shard cannot tell its own isolation from the outage of all others. In the independent test, an idle cluster of two shards had one down. An abandoned snapshot still returned a deleted row after 130 s, and with an `erasure_time` of 24 s the value was on disk after 110 s.
A late erasure is worse than a snapshot that must be opened again, so the change was reverted.

**Test.** `TestKnownIssuePartitionExpiresASnapshotInUse` is expected to fail.
