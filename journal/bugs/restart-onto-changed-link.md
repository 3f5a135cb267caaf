# A restart stopped a node whose link had changed

**Found by** an independent test of the operator's tools.

**Symptom.** The `data` link of running nodes was changed to a copy, or to an absent target. `cluster restart` stopped a node, and could not start it.

**Cause.** The check looked for a locked original only at another configured path. It also took a dangling link for a directory that the node could create.

**Fix and cost.** `restart` refuses a used directory that its running node has not locked, and every start check refuses a dangling link. That takes one more status request for each node.

**Test.** `TestRestartStopsNoNodeWhoseLinkHasChanged` in `internal/ops/cluster`. The case was rerun with real mounts.
