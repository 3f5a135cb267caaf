# The controller rejected hosts that had space for a replica

**Found by:** the independent test of the [faster takeover](../takeover.md), which introduced both symptoms.

**Symptom.** A takeover used a second spare, or raised the alert "add a host", although the first spare had space for all replicas.
`remove-hosts` waited without a reason or an alert if the destination had space for the replica, but not for the cluster's largest one.

**Cause.** The choice of a host required the space of all its copies in progress, so a host that only had to wait for them counted as full.
The balancer had a second predicate, with the size of the largest replica, and rejected the host whose existence had suppressed the alert.

**Fix.** `canReceive` decides for replacements, drains and the balancer, which asks it for each replica. It ignores replacements that make progress, and a new one waits until they end or the space suffices for all.
Other copies may stall, so their space stays reserved. Cost: a nearly full spare receives fewer replicas at once, even if an empty second spare exists.

**Tests.** `TestTakeoverWaitsForTheSpaceOfItsOwnCopies` and `TestDrainMovesEachReplicaThatFits` fail without the fix. `TestStalledMoveThatReservesTheSpaceOfAHostDelaysNoReplacement` fails if `canReceive` ignores moves too.
