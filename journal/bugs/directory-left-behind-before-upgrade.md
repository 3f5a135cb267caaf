# A directory left behind before the upgrade passed the start check

**Found by** an independent test of the checks of a node's start.

**Symptom.** An operator copied each replica to another disk under format 3, upgraded, and later used a cluster file without `data_directory`. The shard served from the old directories, without its later commits.

**Cause.** The record of a holder's directories begins at the upgrade, and any used directory outside it counted as a fresh copy.

**Fix and cost.** Such a directory is compared with the recorded ones by log ID and last frame number. The first start on a copy reads those logs. A copy that was taken while the node ran is now refused until the original is deleted. A wrong file at the very first start after the upgrade still has no record against it.

**Test.** `TestNodeRefusesAnOutdatedDirectoryThatItHasNotRecorded` in `internal/ops/cluster`.
