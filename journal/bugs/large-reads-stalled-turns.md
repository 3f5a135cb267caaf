# Large reads on another shard stalled the turns of a hot row

**Found by** an independent test of the memory limits.

**Symptom.** 1,500 callers read a hot counter and a row of 250 KB on another shard, and added to the counter. They got 12 commits a second, and 1 in the simulator.

**Cause.** Three limits disagreed with the order of the lock queue.

1. Large reads were paced in order of arrival. A rerun was first for the counter and last for the large row, so its lease expired before the row arrived. Earlier releases have this too.
2. The [limit on waiting fetches](waiting-fetch-limit-ignored-age.md) ignored the nonce, and so refused the oldest of several calls of one microsecond as often as the youngest.
3. A round above the [budget of partial reads](partial-reads-exhaust-memory.md) waited for its turn, and then failed.

**Fix.** Both limits of the leader use the order of the lock queues. A round above the budget discards that shard's rows, and fetches them again once the other shards have answered. It fails only if it exceeds the budget then too.
The third change alone gained nothing.

**Result.** On nine processes of a busy machine, two runs each had 33 and 62 commits a second before, 260 and 274 after, and 152 and 164 with the release of format 3.

**Cost.** Rows above the budget are sent twice, and add a round trip to the turn.

**Test.** `TestTurnsOnAHotRowContinueBesideLargeReadsOfAnotherShard` has a case for each cause. `TestSessionLimitsBytesOfPartialReads` now expects a second fetch where it expected a refusal, at the same limit.
