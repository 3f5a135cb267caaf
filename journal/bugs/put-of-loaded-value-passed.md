# A put of a loaded row's own value passed

**Found by** a review of the tester.

**Symptom.** A write from outside during the run changed only the version of a row, and the verdict was `pass`.

**Cause.** The checker accepted any first observation of the version.

**Fix and cost.** The history records the highest commit timestamp of the load, which bounds each initial version. A rewrite at or below that timestamp, as during the load, still counts as the initial row.

**Test.** `TestLaterRunsDetectStrayWrites` in `internal/tester/runner/unchecked_test.go`.
