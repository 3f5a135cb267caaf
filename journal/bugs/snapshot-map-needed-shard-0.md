# After a migration, every snapshot read needed shard 0

**Found by:** the independent test of the core.

**Symptom.** While shard 0 was paused, reads of healthy shards failed at each node that had not opened the snapshot.

**Cause.** Only shard 0 was asked for the snapshot's map.

**Fix.** The shard that now has the read's first key is asked too, and the first map counts. Only shard 0 can report a failure, because the other may have been added after the snapshot.

**Test.** `TestSnapshotReadNeedsNoShard0AfterAMigration`.
