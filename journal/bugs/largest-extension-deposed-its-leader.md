# The largest extension of holds deposed its leader

**Found by** the first run of `internal/tester/floods`.

**Symptom.** A flood of transactions that each extended 512 holds of 64 KiB caused two elections.

**Cause.** Such a transaction logs 32 MiB. One iteration could apply its batch, and evaluate, seal and propose the next, which takes about as long as a busy follower waits.

**Fix.** A pause of 5 ms follows the sealing and the applying of a batch of 16 MiB or more, so the leader sends heartbeats between these steps.

**Limit.** The entry still delays the shard's other commits by 0.2 to 0.7 s, and a flood of them by up to 1.8 s. Only a deadline in a row of its own, which is another format, would remove that.

**Test.** `TestHugeBatchIsSealedProposedAndFollowedInSeparateIterations`.
