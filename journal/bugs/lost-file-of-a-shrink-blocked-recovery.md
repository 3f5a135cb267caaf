# The loss of the file of a shrink blocked every recovery

**Found by** the independent test of the fixes for outdated cluster files.

**Symptom.** The machine that had run `reshard --shards 2` died before its file was copied. `replace-host`, `restart` and `reshard` all asked for that file.

**Cause.** The shared check refused a file that lists all members and more. `up` with a file from before a shrink and a growth also started no node, because it kept that of the removed group.

**Fix.** A command that refuses such a file records the shrink from the logs, and runs again. It lists a group for deletion only if the leader of that group has no objection. A shrink that some shard has not confirmed becomes the goal of the file. `up` with an outdated file omits the nodes that have a later instance.

**Cost.** The files of a removed group that has no leader at that time stay until the operator deletes them.

**Test.** `TestCommandsFollowAShrinkWhoseFileIsLost`, `TestUpWithAFileFromBeforeAShrinkAndAGrowthStartsTheOtherShards` and `TestUnconfirmedShrinkBecomesTheGoal`. `TestReshardingWithoutAgents` expected the refusal after a shrink, and now expects it after the next growth.
