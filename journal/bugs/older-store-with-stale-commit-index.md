# An older store passed beside a stale commit index

**Found by** a review of `recoverEntryLog`, and then shown on real processes.

**Symptom.** One follower was down, and four commits were in flight together. After their acknowledgement the other follower stopped cleanly, its `store/` was replaced with a copy from before them, and the leader was killed. The two followers elected a leader, and all four commits were lost, also after the former leader returned (3 of 3 runs). The runs had `retained_log_bytes=65536` and `max_proposals_in_flight=8`, which is the value of a cluster of several machines. With 1, the same schedule lost nothing.

**Cause.** A start discards a log that begins above the store's checkpoint. It noticed that loss only by a saved commit index above the checkpoint. A change of the commit index causes no write, but closing the log writes its truncation. So the saved index could equal the older checkpoint, and the restart marker then proved the disk current.

**Fix.** A gap between the checkpoint and the first entry counts as a lost disk too. The log is never truncated beyond a durable checkpoint, so no crash leaves one. The shard now waits for the former leader, and keeps the four commits (3 of 3 runs). No encoding changed, and there is no cost.

**Also checked** on real processes, before and after the fix: an empty store and copies of two ages, after a crash, without restart markers, after a state transfer and during an exclusion. None of the 12 cases lost a commit or served an earlier value.

**Related.** A start of all three replicas on wrong stores [discarded all three logs](older-store-discarded-the-log.md).

**Test.** `TestOlderStoreIsDetectedWithAStaleCommitIndex` in `internal/core/replica`, and the mutation `ignore-gap-before-log`.
