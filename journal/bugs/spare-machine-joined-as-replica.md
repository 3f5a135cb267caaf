# A machine outside the cluster file ran as a replica

**Found by** an independent test of the operator's tools.

**Symptom.** After `cancel-moves`, the enabled units of the new machines started again at a reboot. Each joined as the replica's holder on an empty disk, it and the real node superseded each other, and commits timed out.

**Cause.** A replica that had never moved needed no evidence that the machine is its host. A host name binds all interfaces, so nothing else failed.

**Fix and cost.** Every start without `--host` needs an address of the machine, or a directory that was used on that host. For a replica that has not moved, a specific `listen_address` counts too. `--initialize` now follows that check. A new machine behind NAT that binds all interfaces needs `PUCKETT_HOST`, and the Kubernetes manifest sets it, since a pod can start before its DNS record exists.

**Test.** `TestMachineThatTheFileDoesNotNameRunsNoReplica` in `internal/ops/cluster`.
