# A restore expired the intact partitions of a feed

**Found by** the independent test of backups.

**Symptom.** One partition of a feed had exceeded `max_bytes`. In the restored cluster the other partitions had expired too, and their undelivered transactions were gone, although the backup had them.

**Cause.** The backup had one expiry flag for the whole feed.

**Fix.** It also lists the `intact_partitions`: those without an expired shard, if every shard has the feed.

**Cost.** The previous release computes a manifest's checksum from the fields that it knows, and would call the backup damaged. So the list needs format 7, and a backup from before `cluster finalize` still expires the whole feed, which `restore` prints.

**Test.** `TestIntactPartitionOfAnExpiredFeedContinuesAfterRestore` in `internal/ops/backup`.
