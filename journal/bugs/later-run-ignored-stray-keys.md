# A later run on a cluster ignored stray keys

**Found by** a review of the tester.

**Symptom.** A wallet that was created during a second run passed `conservation`.

**Cause.** Every unknown key was attributed to an earlier run.

**Fix and cost.** Generator 0 scans the keys before the load, and records each unknown key that appears afterwards. That costs one scan in each later run. Holds of other IDs, and keys tagged with an ID of an earlier run, stay excluded: an aborted run can still write them.

**Test.** `TestLaterRunsDetectStrayWrites` in `internal/tester/runner/unchecked_test.go`.
