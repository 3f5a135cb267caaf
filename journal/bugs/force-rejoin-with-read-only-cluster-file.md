# force-rejoin failed with a read-only cluster file

**Found by** an independent test of accepted losses.

**Symptom.** With the mounts of the Kubernetes manifest, the command did nothing in a gateway's pod, and took effect but exited with 1 in a node's.

**Cause.** Since it records the new history, it required the cluster file's lock and a successful write.

**Fix and cost.** The override no longer depends on either. If the history is not recorded, the command prints the cause and the entry to add, and exits with 0. Until the operator adds it, only the nodes' own `history-*` files have the history.

**Test.** `TestForceRejoinNeedsNoWritableClusterDirectory` in `internal/ops/cluster`.
