# A close that reached no leader succeeded

**Found by:** review of the documented limits.

**Symptom.** With all replicas of a shard paused, `CloseSnapshot` and `snapshot close` succeeded. That shard kept the snapshot readable.

**Cause.** The session waited for 1 s, and discarded all errors.

**Fix and cost.** Both now wait for up to the call's timeout, and fail, as `unavailable` or with status 1, unless every shard has logged the close. Go has `Snapshot.CloseContext` for that. `Snapshot.Close` keeps its signature and its 1.2 s, so that programs compile, and reports nothing.

**Test.** `TestSnapshotCloseFailsUnlessAllShardsConfirmIt`.
