# Holds of a busy train expire late where commits are slow (open)

**Found by** the independent test of the changes to return groups.

**Symptom.** At a round trip of 50 ms, 4 and 11 of 300 holds were active for more than 2 s after their timeout, and up to 3.0 s.

**Cause.** An expiry waits for its return group. The interval is 1.6 s there, and doubles while buyers from before the last group wait.

**Attempts.** Each variant with a shorter wait [made buyers time out](../return-groups.md#slow-commits) under the same load, which is worse. A fix must shorten the pause itself, and the variants that tried that failed too.

**Slow clocks.** The age of those buyers comes from their clients' clocks, so one with a slow clock doubles the interval as soon as it is queued. Each attempt begins another wait, so the leader's own measure misses real backlogs, and buyers timed out with it too.

**Test.** `TestKnownIssueExpiryWaitsForABacklogOfBuyers` and `TestKnownIssueSlowClientClockDoublesTheReturnInterval` are expected to fail.
