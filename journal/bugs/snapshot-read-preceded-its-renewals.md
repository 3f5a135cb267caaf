# A snapshot that a command read every 5 s expired

**Found by** an independent test of client histories.

**Symptom.** After 70 s of successful `puckett get --snapshot` calls, a scan failed with "snapshot expired".

**Cause.** The session renewed the other shards after the read had returned, and the command closed its client first.

**Fix and cost.** The read that starts the renewals waits for them. That adds a round trip to one read in 5 s for each session and snapshot, or up to 1 s if another shard is unreachable. The read still succeeds then.

**Test.** `TestShortLivedSessionRenewsASnapshotOnAllShards`, `TestSnapshotReadSucceedsWhileAnotherShardIsUnreachable`, and the mutation `snapshot-read-precedes-its-renewals`.
