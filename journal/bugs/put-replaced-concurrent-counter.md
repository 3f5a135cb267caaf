# `put` replaced a concurrently created counter with text

**Found by:** independent test of the clients.

**Symptom.** `puckett put KEY text` and a guarded creation of the counter `KEY` both succeeded in 17 of 150 races, and the balance was lost.

**Cause.** The command checked the row's kind in a separate read, and its commit had no guard. `import --overwrite` did the same, and a resumed one skipped the check.

**Fix.** `put` checks and writes in one interactive transaction, whose fingerprint is the operation, so a repeat with `--id` stays a duplicate. That does not suit an existing counter: a put after a read or a version check
continues the counter, and holds would return their units to it. There the guard is an addition of 0, which a bytes row rejects. Each batch of an overwrite reads its rows, and guards them with
`check_absent`, `check_version` or that addition. A resume checks its unfinished batches first, and `--dry-run` fails where the resume would.

**Cost.** Feeds have the addition of 0. An overwrite reads its rows twice and commits two operations for each, and it retries a batch if one of its bytes rows changes meanwhile.

**Tests.** `TestPutReplacesNoConcurrentlyCreatedCounter`, `TestOverwriteKeepsTheKindOfAChangedRow`, `TestDryRunFailsIfTheResumeWould`.
