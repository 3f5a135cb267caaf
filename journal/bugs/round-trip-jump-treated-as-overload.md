# A jump of the round-trip time is treated as overload (open)

**Found by** a [trial of documented limits](../suspected-limits.md): 200 purchases a second on four nearly idle shards, while the round trip rose to 600 ms.

**Symptom.** Commits are refused as `overloaded` for about 35 s, and for about 50 s in the simulated cluster. The whole load then commits.

**Cause.** The leaders' base latency predates the jump, so they count the added delay as queueing, and reduce their limits until they have measured it again. The clients' windows shrink with them, and [recover](window-stayed-small-on-slow-links.md) by a quarter in each round.

**Attempts.** The test has 2,277 refusals. Two changes of `flow.Limit` reduced them, but neither ended them, and both failed `TestLimitFollowsTheCapacity`:

| Change | Refusals | Limit of an overloaded server for which 175 is right |
|---|---|---|
| The base latency moves toward the latency in every round | 1,114 | 16,640 |
| The base latency is measured up to a concurrency of 256 instead of 64 | 713 | 450 |

**Not fixed.** A leader can distinguish network delay from queueing only at a low concurrency, so a faster measurement changes the control of real overload. That risk exceeds a temporary loss of availability.

**Test.** `TestKnownIssueRoundTripJumpIsRefusedAsOverload` is expected to fail.
