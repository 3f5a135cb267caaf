# A migration kept deleted values beyond `erasure_time`

**Found by** the independent test of resharding, and the review of the design.

**Symptom.** While the target was unreachable, a value that had been put and deleted stayed in the source's tables. A target that could not reach its source likewise kept its copy of a deleted row.

**Cause.** The outbox and the rows of an import ended only with their migration, which had no limit in time. A series of exports also postponed the purge of released rows.

**Fix.** [The age of both is limited](../erasure.md#migrations), and with `erasure_time` an export waits for the previous purge.

**Cost.** With `erasure_time`, a migration whose slots are written must reach its release within a twelfth of it, or it starts again. A source scans its rows once for each migration. The start time is a record of format 7; before that, each leader counts from the start of its term.

**Not fixable.** A source that has released its slots keeps them until the target confirms the adoption. Without that answer it cannot tell whether it has the only copy.

**Test.** `handover_erasure_test.go` in `internal/tester/scenarios`, with four mutations. Each simulation with an erasure time ends with a search of all rows and records for deleted values.
