# A migration that waited for a shard blocked its `force-rejoin`

**Found by:** the independent check of the clients' record.

**Symptom.** Without agents, a shard lost its majority during `migrate`. In the same directory, `force-rejoin` waited for that command, which waited for the shard, for up to 24 hours.

**Cause.** One lock both kept two operations apart and protected each rewrite of `cluster.yaml`.

**Fix.** A rewrite has its own short lock, and `force-rejoin` takes only that. `replace-host` changes the placement, so it still waits for the other command. Its message now says to interrupt that one, which is safe.

**Regression.** The first fix missed the controller's `FileStore`, which also saves the file. With syncs of 1 s, its independent test had `migrate` erase the history that `force-rejoin` had recorded. That store now takes the short lock.

**Test.** `TestFileStoreKeepsTheChangeOfTheLockHolder` and `TestForceRejoinDoesNotWaitForACommandThatWaitsForItsShard`. `TestForceRejoinNeedsNoWritableClusterDirectory` obstructs the new lock file in place of the old one.
