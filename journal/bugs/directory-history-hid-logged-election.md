# After an upgrade from d240d7d, outdated copies served despite a later election in logs/

**Found by:** independent test of upgrades.

**Symptom.** Copies from before 50 payments returned to the original path. The first start of the new build served them, and the payments were lost.

**Cause.** d240d7d wrote a directory history but no write record. With a history, `isOutdatedLog` compared the log only with the zero record.

**Fix.** The logged election applies whenever there is no valid write record.

**Test.** `TestUpgradeRecognizesOutdatedDirectoriesByTheSavedOutput/no_write_record`.
