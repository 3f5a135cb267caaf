# `run --cluster` passed the restart of a moved replica

**Found by** a review of [the check of restarts](missing-status-passed-node-survival.md).

**Symptom.** During a run, `add-hosts` moved a replica and `cluster restart` restarted it. The verdict was `pass`.

**Cause.** A move replaces the process, so the tester skipped every node whose generation had changed.

**Fix.** A node's status has `replica_uptime`, which a destination continues from its source. It must cover the run. On real processes, a restart before or after the move now gives `fail`, and the move alone `pass`.

**Limit and cost.** A restart of a destination before its takeover is not seen. Nor is that of a moved replica which the workload also kills, or which runs an earlier release. `replace-host` during a run needs `--external-faults`.

**Tests.** `TestRestartOfAMovedReplicaFailsRun`, `TestReplicaUptimeContinuesAcrossAMoveButNotARestart`.
