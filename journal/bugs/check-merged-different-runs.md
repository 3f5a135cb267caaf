# `check` merged the histories of different runs

**Found by** a review of the tester.

**Symptom.** Parts of two runs with the same generator count got a false `fail` instead of an error.

**Cause.** A history did not identify its run.

**Fix and cost.** Generator 0 stores a random run ID in `tester/run-id`, each history records it, and `check` requires equal IDs. Histories of earlier releases have none, and still merge with each other.

**Test.** `TestLaterRunsDetectStrayWrites` in `internal/tester/runner/unchecked_test.go`.
