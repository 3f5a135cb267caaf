# A host that died at the start of a growth stalled it

**Found by:** the independent test of the operator's commands.

**Symptom.** A spare took over the host's other replicas, but the new shard stayed unavailable, and `cluster reshard` never ended.

**Cause.** A replacement needs an exclusion by both peers, and a new group waits for all three replicas before it can exclude one. The controller's model let it exclude one anyway.

**Fix.** Once a new node and its agent have been silent for `replace_after`, and at least 10 s, the controller deletes the new groups as a cancellation does, and adds them again on other hosts. No shard knows them yet, and they have no rows.

**Test.** `TestGrowthContinuesOnASpareIfAHostDiesBeforeItsNewNodeStarts`, with a model that now has that wait.
