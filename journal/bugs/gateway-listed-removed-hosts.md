# A gateway listed only removed hosts

**Found by** an independent test of the operator's tools.

**Symptom.** After all hosts were exchanged, a gateway served from the new ones, but `ListNodes` and `/metrics/targets` had the old ones until its restart.

**Cause.** Its monitor had its own placement table, and refreshed it only from hosts in that table.

**Fix and cost.** The monitor of a gateway or node also merges the moves that its SDK client has followed. The SDK has the new method `ListMovedNodes` for that.

**Test.** `TestGatewayListsHostsThatItHasOnlyHeardOf` in `internal/ops/cluster`.
