# The tester failed a cluster whose outcome retention was shorter than the run

**Found by** the independent test of the tester's verdicts.

**Symptom.** With `outcome_retention=5s`, checkouts violated `conservation` and `holds`, and a backup violated `backups`.

**Cause.** Holds are looked up after the streams, when their IDs had expired, so the history lacked their expiries. The checker also required each backup to have every outcome.

**Fix and cost.** A backup may lack the outcomes and ended holds below its `MinIDTime`, so that run passes. An expired lookup makes the run inconclusive, with a reason that names the retention. Lookups during the streams would let it pass, but they would add load that real buyers do not cause. Both rules apply only if the cluster has the switch.

**Tests.** `TestBackupMayLackOnlyTheOutcomesBelowItsMinIDTime`, `TestExpiredHoldLookupIsInconclusive`, `TestOnlyOutcomeRetentionExcusesAnExpiredHoldLookup`.
