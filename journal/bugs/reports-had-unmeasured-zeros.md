# Reports gave 0 for figures that were not measured

**Found by** an independent review of the tester.

**Symptom.** `check` reported a longest stall of 0 ms and no leader change where `run` had measured both, and dropped the run's notes. With `--external-faults`, `resolution` passed with 0 ms although a shard had been silent for 20 s.

**Cause.** The history stored only the figures of the streams. An ID counted as checked even if faults covered all of its retries.

**Fix and cost.** The history stores the run's figures and notes, and `check` merges those of all generators. An ID counts for `resolution` only if it was retried outside an outage. `max_resolve_after_heal_ms`, and the figures that cannot be 0, are absent if they were not measured, so a program that reads the JSON must allow for that.

**Tests.** `TestRestartWithoutAFaultFailsRunAndCheckWithEqualFigures`, `TestResolutionDuringExternalFaultsIsNotExercised`, `TestUnmeasuredFiguresAreAbsent`.
