# A new disk of format 1 recorded a lowered `shard_count`

**Found by** an independent test of the operator's tools.

**Symptom.** The two intact hosts refused the lowered count. The host with a new disk recorded it, and then refused the corrected file.

**Cause.** A [directory without rows](new-disk-of-format-1-refused.md) skips the check of its rows, and all its siblings were empty too. A replica of the last shard waited for no other.

**Fix.** It waits until a peer with data has recorded the count, or both peers answer that they have no data either.

**Cost.** Such a replica does not migrate while its peers with data are down. It could not serve without them.

**Tests.** `TestNewDiskOfTheLastShardWaitsForAPeerToRecordTheShardCount` and `TestMigrationAcceptsALastShardOfOnlyNewDisks`.
