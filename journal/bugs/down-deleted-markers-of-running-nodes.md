# cluster down deleted the markers of running nodes

**Found by** an independent test of the operator's tools.

**Symptom.** With nodes under systemd, the command stopped none, but deleted their restart markers. A later process restart then needed both peers.

**Cause.** It took the absence of locked PID files for proof that no node runs.

**Fix and cost.** A node holds a shared lock on its marker, and the command keeps a locked one. That costs one descriptor. The lock of the data directory would not do, because the command may run in another copy of the cluster directory.

**Test.** `TestDownKeepsTheMarkersOfNodesThatItDidNotStart` in `internal/ops/cluster`.
