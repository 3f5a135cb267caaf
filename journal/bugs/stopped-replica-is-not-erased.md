# Erasure did not reach the logs beside a stopped replica

**Found by:** review of the documented limits.

**Symptom.** A deleted value stayed in the logs of the two running replicas for a whole run: 38 s with `erasure_time=3s`, and 120 s with `60s`.

**Cause.** They retained the log that the third lacked, up to a size and regardless of age.

**Fix.** An entry is retained for at most a third of `erasure_time`. The value left the peers after 2 s and 32 s, and the returning replica within a second of `cluster up` (15 s before, at `60s`), in one run each.

The change only selects another index at or below the durable checkpoint, as a small `retained_log_bytes` does. The handshake and the floors compare last positions, which a truncation keeps, so the proof of a disk is the same. 3,000 simulator runs of a build with ages of 1 to 401 ms passed. A leader suspends the limit while a follower receives a state transfer; without that, the test's transfer ran 11 times.

**Cost.** After a longer absence a replica needs a state transfer. If a second replica fails meanwhile, the shard waits for that transfer.

**Open.** No process can write to the disk of a stopped or replaced machine, which may have no power. Encryption does not help a replica that must be able to restart from its own disk. A replica whose shard has no leader rewrites its tables, but cannot replace the end of its log, which an election needs.

**Tests.** `TestDeletedDataLeavesTheLogBesideAStoppedReplica`, `TestMaxRetainedLogAgeSelectsLogOrStateTransfer`, `TestStateTransferThatOutlastsMaxRetainedLogAgeIsNotRepeated`. `TestDeletedDataLeavesTheFilesOfAStoppedReplica` expects the failure until it restarts the replica.
