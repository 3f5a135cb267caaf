# The loss of the file of a shrink blocked an accepted loss after a growth

**Found by** the independent test of the recovery from a lost cluster file.

**Symptom.** A cluster grew, shrank, and then lost the only file of the shrink and two replicas of one shard. `replace-host --accept-data-loss` and `force-rejoin` refused every other copy.

**Cause.** A host's copy of a growth is two epochs behind the next shrink. Such a file needed the leader of every member, to exclude a shard that was removed and added again.

**Fix.** Any replica is evidence: if it has the file's generation and was a member in the latest or the previous epoch, its group is the admitted one. Shard 0 is never removed. The file then takes the logged slot map, and the shrink becomes its goal.

**Cost.** The file is still refused while no replica of some shard other than 0 answers.

**Test.** `TestFileOfAGrowthFollowsAShrinkWhileAShardHasNoLeader`.
