# `run --cluster` skipped a node without a status

**Found by** a review of [the check of restarts](crashed-node-passed-on-a-running-cluster.md).

**Symptom and cause.** A node that missed the first or the last status request was not compared, and the run passed. So did one that was killed after its audit.

**Fix.** The requests are repeated for 15 s, so that a busy node is compared. If a status stays missing, the run is `inconclusive`, unless the last uptime covers the run.

**Limit and cost.** The process of a replica that has moved was not compared until [a later fix](restart-of-a-moved-replica-passed.md). A dead node adds 15 s at each end of a run.

**Test.** `TestNodeThatExitsAfterItsAuditMakesRunInconclusive`.
