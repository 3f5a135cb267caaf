# `--restore-at` trusted the backup's own times

**Found by** a review of the tester.

**Symptom.** By reading: a restore point that was too old, or had transactions from after the requested time, would pass.

**Cause.** The only bound was the start time that the point itself claims, and the run did not use the selection of `restore --until`.

**Fix and cost.** The run uses that selection. On the run's clock, the point must have everything final 3 s before the time, and nothing invoked after it. The claimed start can only tighten the first bound. Faults cause legitimate gaps, so a refused time gets a note, and the preceding point is checked without the 3 s bound. No test has a backup that violates the 3 s bound.

**Test.** `TestRestorePointMustNotHaveLaterTransactions` in `internal/tester/runner/unchecked_test.go`.
