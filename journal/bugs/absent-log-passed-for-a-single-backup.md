# A continuous backup without its log passed for a single backup

**Found by** the independent test of backups.

**Symptom.** Without the files `changes*`, `--verify` passed, and `restore` returned the last full copy, which can lack a day of commits. `--verify` also passed without the last manifest.

**Cause.** Only a segment or the previous head showed that a backup set needs a head. A backup set without a manifest counted as an unfinished copy.

**Fix.** A manifest requires a head if it is in a generation or beside one, or if it has `continuous`. The error names the `--until` that restores the copy alone, and `--follow` takes a new copy.
`--verify` also reports the absent manifest of a copy that a restore point names.

A crash between the creation of a generation and `has_successor` in the previous head had the same effect: the later loss of that generation looked like the end of the backup. A resumption now writes the link.

**Cost.** `continuous` needs format 7, because the previous release would report a wrong checksum. Nothing distinguishes a single backup from the only generation of an earlier format without its log, until the next full copy.

**Test.** `TestContinuousBackupWithoutItsLogIsDamagedAndResumes`, `TestResumptionLinksThePreviousBackupSet`, `TestAbsentLogsOfSeveralBackupSetsAreDamage` and `TestAbsentManifestThatAPointNamesIsDamage` in `internal/ops/backup`.
