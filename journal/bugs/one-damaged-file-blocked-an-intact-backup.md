# One damaged file blocked the restore of an intact generation

**Found by** the independent test of backups, and a review of users' reports.

**Symptom.** Without the top-level `backup.json`, which a lifecycle rule expires first, `restore` and `--follow` failed. With a damaged part in the last copy, `restore --plan` succeeded and each host failed, although the previous copy was intact.

**Cause.** Only the top-level descriptor could supply the backup's ID. The plan checked only that the parts exist, and a host must follow the plan, because all replicas of a shard must be equal.

**Fix.** The descriptor of the last generation that has an intact one substitutes. `--verify` reports the damage, and the writer repairs it. The plan verifies the copy as every other restore does, and so selects the same one.

**Cost.** `restore --plan` reads the full copy once: 0.34 s instead of 0.03 s for 191 MB in the page cache.

**Test.** `TestEarlierCopyAndLaterDescriptorReplaceDamagedOnes` in `internal/ops/backup`.
