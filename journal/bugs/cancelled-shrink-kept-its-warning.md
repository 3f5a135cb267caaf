# A cancelled shrink kept its warning

**Found by:** the independent test of the fixes to operations.

**Symptom.** After `reshard --cancel`, `cluster status` warned that a shrink cannot remove a shard yet.

**Cause.** Without a goal in the cluster file, each shard that had exported all slots counted as being removed.

**Fix.** `was_cancelled` in that file suppresses the warning. Without agents, a host with an outdated file still shows it.

**Test.** `TestCancelledShrinkHasNoWarning`.
