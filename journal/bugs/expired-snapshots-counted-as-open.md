# Expired snapshots counted as open

**Found by** an independent test of client histories.

**Symptom.** After all replicas of a shard had restarted, four snapshots were reported as expired, but `OpenSnapshot` was refused for as long as their readers retried.

**Cause.** The leaders still listed the cuts, although no replica of that shard had a view. Each failed read renewed its cut.

**Fix and cost.** A read that finds a snapshot expired closes it on all shards before it returns, at most once in 5 s for each session. The other shards' rows are then unreadable too. Without a read, the idle timeout closes it.
A false report would now close the snapshot for all readers, so a replica's `CodeCutClosed`, which a deposed leader can send, is confirmed through the leader's log first.

**Test.** `TestExpiredSnapshotsDoNotCountAsOpen` and `TestDeposedLeaderCannotExpireASnapshot`.
