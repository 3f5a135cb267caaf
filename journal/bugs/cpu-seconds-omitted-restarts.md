# `cpu_seconds` omitted restarted processes

**Found by** a review of the tester.

**Symptom.** With `--cluster`, the figure was too low after a restart or a missing status.

**Cause.** A status has only the CPU time of the current process.

**Fix and cost.** The report omits `cpu_seconds` and `costs` in that case, and sets `is_node_cpu_time_unknown`.

**Test.** `TestCPUTimeIsOmittedAfterRestart` in `internal/tester/runner/unchecked_test.go`.
