# A cancelled move stayed in the status

**Found by** a test of the operator's tools.

**Symptom.** After `cancel-moves`, the move was still listed with the step `unknown`.

**Cause.** The monitor kept the last status of a dead source, which cannot learn of a cancellation.

**Fix and cost.** That status counts only while the cluster file or another process shows the plan. There is no cost.

**Test.** `TestDashboardKeepsTheMoveOfADeadNode`.
