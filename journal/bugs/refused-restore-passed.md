# `run --restore-at` passed a refused restore

**Found by** a review of [that check](restore-at-trusted-the-backup.md).

**Symptom.** A workload had no faults, and a shard was paused from outside for 7 s around the restore time. The restore was refused, and the verdict was `pass` with a note.

**Cause.** The tester took every refusal for a gap that a fault had left.

**Fix.** A refusal makes the run `inconclusive`, unless the time is in a gap, and from 3 s before a fault to 10 s after it. With `--external-faults`, any gap is accepted. A refusal is no wrong answer, so it is not `fail`.
The backup now runs until the scheduled end of the streams, so that every valid time has a later point.

**Limit and cost.** Any kind of fault explains a gap. A machine that stalls the backup for 3 s at a restore time makes the run `inconclusive`.

**Tests.** `TestRestorePointMustNotHaveLaterTransactions`, `TestOnlyNearbyFaultExplainsAGapOfTheBackup`.
