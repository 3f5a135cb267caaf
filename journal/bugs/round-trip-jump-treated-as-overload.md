# A jump of the round-trip time is treated as overload

**Found by** a [trial of documented limits](../suspected-limits.md): 200 purchases a second on four nearly idle shards, while the round trip rose to 600 ms.

**Symptom.** Commits are refused as `overloaded` for about 35 s, and for about 50 s in the simulated cluster. The whole load then commits.

**Cause.** The leaders' base latency predates the jump, so they count the added delay as queueing, and reduce their limits until they have measured it again. The clients' windows shrink with them, and [recover](window-stayed-small-on-slow-links.md) by a quarter in each round.

**Attempts.** The test had 2,277 refusals. Three changes of `flow.Limit` reduced them without ending them, and the first two failed `TestLimitFollowsTheCapacity`:

| Change | Refusals | Limit of an overloaded server for which 175 is right |
|---|---|---|
| The base latency moves toward the latency in every round | 1,114 | 16,640 |
| The base latency is measured up to a concurrency of 256 instead of 64 | 713 | 450 |
| A sample is a base latency if its work was overdue before the concurrency rose | 1,744 | |

The third failed because votes arrive out of order, a resend restarts their clock, and the jump also causes elections, after which a leader has no low concurrency at all.
The round trip of pings was not tried as a base latency: it grows with a shortage of CPU time, which would then raise the limit.

**Fix.** The first 256 samples at a high concurrency are a provisional base latency. The limit then grows, and the base is discarded if the latency grows with it. A surge from idle on a server that needs 2 ms for each item still settles at 175.

| Refusals as `overloaded` in the simulator, three seeds, one proposal in flight | Before (one seed) | After |
|---|--:|--:|
| 200 commits a second, `election_timeout=3s` | | 0 |
| The same with elections | 2,277 | 218 to 278, within 15 s |
| 600 a second | | Still after 30 s; for 13 s with 8 proposals in flight and no election |

**The elections.** They left a backlog near its deadlines, and came from leaders that stepped down after 500 ms without an answer. A leader now waits twice as long, and its followers replace it sooner only if they still [reach each other quickly](../health-model.md#failover).

**Tests.** `TestRoundTripJumpWithoutElectionsIsNotOverload`, `TestLimitGrowsAfterARoundTripJumpAndFallsAfterASurge`. `TestRoundTripJumpCausesNoElection`.
