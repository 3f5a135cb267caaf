# A growth whose node could not start could not be cancelled

**Found by** the independent test of resharding.

**Symptom.** Another program had the port of an added node. `reshard --cancel` failed for that port, and after a reboot `up` started no node at all.

**Cause.** The command started the added nodes before its first round, also for a cancellation. `up` starts all nodes or none.

**Fix.** A cancellation starts no node. If a node of an unfinished growth cannot start, `up` starts the other shards, and then fails.

**Test.** `TestGrowthWithAnOccupiedPortPreventsNeitherAStartNorItsCancellation` in `internal/ops/cluster`.
