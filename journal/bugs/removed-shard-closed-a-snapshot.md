# A removed shard made a reader close a snapshot for all

**Found by:** the independent test of the core.

**Symptom.** After a shrink without agents, a client with the initial map read from a node of the removed shard that still ran. It reported a new snapshot as expired, and closed it.

**Cause.** A removed shard never learns the epoch that removes it, so it answered "closed" in place of "wrong shard".

**Fix.** A client that only presumes the map first asks shard 0, whose epoch corrects it. If that does not answer, the read still fails as expired, but closes nothing.

**Test.** `TestRemovedShardCannotExpireASnapshot`, and the mutation `removed-shard-expires-a-snapshot`.
