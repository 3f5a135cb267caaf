# A denied cancel-moves succeeded

**Found by** an independent test of the operator's tools.

**Symptom.** With a write token, the command printed "Cancelled 1 moves" and deleted the plan. The replica then moved to the host that the file no longer had.

**Cause.** Every error counted as a host that is gone. Reservations discarded their errors too, so `--plan-only` succeeded without one.

**Fix and cost.** The command fails and keeps the plan after a denial, a certificate or version mismatch, a source's refusal, or if no node answers. If neither end of a move answers, it fails but removes the plan, which `replace-host` requires. A resize fails at once on a denial, and `--plan-only` on any failed reservation. A stopped cluster's plan can no longer be cancelled.

**Test.** `TestMoveCommandsFailWithoutTheAdminRole` and `TestCancellationFailsIfNeitherEndConfirms` in `internal/ops/cluster`.
