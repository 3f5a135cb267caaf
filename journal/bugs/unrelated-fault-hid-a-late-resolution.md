# Any fault restarted the time limit of every resolution

**Found by** an independent review of the tester.

**Symptom.** A shard answered nothing for 30 s, and `resolution` passed, because the workload reset the connections of another shard's node every 8 s. The schedule of `chaos` has no fault-free period of 10 s before its end.

**Cause.** The checker and the black-box check ended the healthy period at every fault, whatever its nodes.

**Fix and cost.** The history records the outages: which shards had no working majority, and which pairs were separated. Only an outage of the shard of the ID or of its keys restarts the limit. A slowed node counts as down here, because a workload can delay all syncs by more than the limit. The outage ends when the fault is undone, so the restart of the nodes counts against the limit. The periods are not summed, because the promise counts from each healing.

The black-box check [has the same rule](black-box-excused-other-shards.md).

With the stricter check, two runs of `chaos` on 4 shards passed, with longest resolutions of 2.3 s and 1.4 s, and so did two runs of the black-box check.

**Tests.** `TestOnlyAnOutageOfItsShardsExcusesALateResolution`, `TestOutagesNameOnlyShardsWithoutAReachableMajority`, `TestFaultOnAMinorityExcusesNoLateResolution`.
