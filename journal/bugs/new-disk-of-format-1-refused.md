# A replica of format 1 that had not caught up on a new disk was refused after the upgrade

**Found by:** independent test of upgrades.

**Symptom.** It exited at each start with "shard 1 has no row that shows it to be the last one", although its peers had about 1,000 rows.

**Cause.** Only a [replacement host](replacement-refused-on-format-1-copy.md) without rows skipped the check of the shard count.

**Fix.** A directory without rows whose log is uninitialized and has no entry skips it too, as an empty directory does. An initialized directory is still checked, and so is one with entries but no row, which could make its shard ready under a wrong count.

**Tests.** `TestMigrationAcceptsANewDiskThatHasNotCaughtUp` and `TestMigrationRefusesAnInitializedLastShardWithoutRows`.
