# Watchers failed a cluster that had more coaches from an earlier run

**Found by** the independent test of the tester's verdicts.

**Symptom.** A run with 10 coaches a train, after one with 13, violated `watches`.

**Cause.** Watchers recorded every row, so the checker took a coach of the earlier run for an absent row.

**Fix and cost.** They apply the key filter of the final scan to the rows that they record. They still compare all rows with each other.

**Tests.** `TestWatchersIgnoreTheCoachesOfAnEarlierRun`.
