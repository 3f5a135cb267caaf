# A purchase committed while no replica of its seat's shard ran

**Found by:** review of the documented limits.

**Symptom.** 20 ms after all replicas of a hot counter's shard had stopped, a new purchase committed instead of being refused.

**Cause.** An escrow block replaces that shard's vote, and blocks were the default.

**Fix.** `disable_escrow_blocks` defaults to true. [The decision](../default-commit-path.md) has the cost. The property `majorities` checks it.

**Test.** `TestDefaultOptionsCommitNoAdditionWithoutItsShard`.
