# A cancelled plan made a host ignore all moves

**Found by** a test of the planner during an independent test of the operator's tools.

**Symptom.** A copy of the cluster file had a cancelled plan for a host that later joined another zone. It then applied none of the moves in `cluster.moves.json`.

**Cause.** The host got its new zone but kept the incoming nodes of the old one, so the merged file was invalid.

**Fix and cost.** A move to that host drops those incoming nodes. There is no cost.

**Test.** `TestMoveReplacesACancelledPlanOfItsHostInAnotherZone` in `internal/net/clusterfile`.
