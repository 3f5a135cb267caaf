# A continuous backup did not prune before most kinds of full copy

**Found by:** independent test from bug reports of other backup tools.

**Symptom.** A follower whose feed expired more often than `--copy-interval` kept every copy, with rows that had been erased from the cluster.

**Cause.** Only the loop of periodic copies pruned. The copies after an expiry, damage or an upgrade took another path.

**Fix.** All copies go through `takeFullCopy`, which prunes. Cost: the kept copy is verified once more.

**Test.** `TestFollowerPrunesWithoutAPeriodicCopy`.
