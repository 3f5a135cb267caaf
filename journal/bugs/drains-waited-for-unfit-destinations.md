# A removal waited for a destination that could not receive it, or ignored a spare

**Found by:** a review of the controller, and the independent test of the operator's reports.

**Symptom.** A move to a nearly full host stalled. A removal waited without a report while its only destination had a silent node. `remove-hosts` refused the only host of a zone although a spare was running.

**Cause.** The controller asked for 256 MiB beside the copy, and the destination for 256 MiB for each node on its disk. The drain selected a host with `canReceive`, and the balancer then skipped it for `isStable`. `DrainHosts` counted only the zone's members.

**Fix.** Both ends use `ComputeReservedBytes`, for which an agent reports the size of its disk. The controller cancels a move whose destination reports a lack of space. Replacements keep the lower bound.
A drain reports an unstable destination at once, and raises an alert after 30 s. `remove-hosts` first gives an emptied zone a spare whose agent answers.
Cost: the controller counts all data nodes of a host, also those on other disks. Agents and destinations of d58e5dfc report neither value, and keep the earlier behavior.

**Tests.** `TestMovesLeaveTheSpaceThatTheirDestinationReserves`, `TestMoveWhoseDestinationReportsALackOfSpaceIsCancelled`, `TestDrainThatWaitsForASilentNodeOfItsDestinationRaisesAnAlert` and `TestSpareTakesOverTheZoneOfARemovedDeadHost`.
