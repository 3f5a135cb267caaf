# cluster restart stopped a node beside a dead peer

**Found by** an independent test of the operator's tools.

**Symptom.** While the command waited for one peer, another crashed. It then stopped a node of that one's shard.

**Cause.** The wait polled one node after another, and never returned to one that had passed.

**Fix and cost.** After the wait and its other checks, the command checks all peers at once, and starts again if one fails. `cluster up` does the same before it reports that its nodes serve. That costs one more status request for each node.

**Test.** `TestRestartRechecksAPeerAfterItHasWaitedForTheOther` in `internal/ops/cluster`.
