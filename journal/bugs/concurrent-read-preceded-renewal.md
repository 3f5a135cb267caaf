# A concurrent read of a snapshot returned before its renewal

**Found by:** review of [the earlier fix](snapshot-read-preceded-its-renewals.md).

**Symptom.** A Go program made two reads at once while another shard was paused for 250 ms, and exited after the first result. 35 s later the snapshot had expired on that shard.

**Cause.** Only the read that started the renewals waited for them.

**Fix and cost.** Every read waits for a renewal in progress. One with a shorter timeout starts its own. While another shard is silent, all reads of the snapshot, instead of one, can wait for up to 1 s in 5 s. Once a session has 64 MiB of waiting responses, further reads return at once, and those that wait still complete the renewal.

**Tests.** `TestConcurrentSnapshotReadWaitsForTheRenewalInProgress`, `TestSnapshotReadKeepsItsTimeoutDuringASlowRenewal`, and the mutation `snapshot-read-ignores-renewal-in-progress`.
