# A test's second destroyed host was not replaced

**Found by** `go test ./...` on a fresh clone, on a machine so busy that 12 nodes took 19 s to start. It is open.

**Symptom.** In `TestAgentsReplaceDestroyedHostsOfTwoZones`, the nodes of the second host got no successor before the timeout. That host was destroyed 0.1 s after the data shards had three replicas again. The test then passed 12 of 12 concurrent runs.

**Cause.** Inferred, since the agents' logs were not kept: the fault `destroy_host` waits for the data nodes of the previous host, but not for its replica of the catalog. If that was still being replaced, the catalog lost its majority, and no controller ran. A change of the catalog's voters that was in progress was not ruled out.

**What a fix needs.** The fault must also wait for the catalog's three replicas.
