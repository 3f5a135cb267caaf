# A replica of format 1 that had not caught up on a new disk was refused after the upgrade

**Found by:** independent test of upgrades.

**Symptom.** It exited at each start with "shard 1 has no row that shows it to be the last one", although its peers had about 1,000 rows.

**Cause.** Only a [replacement host](replacement-refused-on-format-1-copy.md) without rows skipped the check of the shard count.

**Fix.** A directory without rows whose log is uninitialized and has no entry skips the check of its rows too. A first version also skipped those of its siblings and of the last shard. An independent test showed that it then recorded a wrong count, and refused the corrected file. Both checks now apply to a replacement host as well. An initialized directory is still checked, and so is one with entries but no row, which could make its shard ready under a wrong count.

**Tests.** `TestMigrationAcceptsANewDiskThatHasNotCaughtUp`, `TestMigrationOfANewDiskRefusesALoweredShardCount` and `TestMigrationRefusesAnInitializedLastShardWithoutRows`.
