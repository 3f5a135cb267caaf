# One dead host used two spares

**Found by** the independent test of the recovery's fence.

**Symptom.** If a host's replica of the catalog was excluded after its data replicas, it went to a second spare.

**Cause.** `selectHost` skipped each host that had as many data nodes as the failed one, which the first spare then had.

**Fix.** That limit applies only to data replicas.

**Test.** `TestCatalogReplicaThatFailsLastUsesNoSecondSpare`.
