# One wrong wall clock ended a hold early

**Found by** a review of the documented limits, and reproduced on real processes.

**Symptom.** A follower whose clock was an hour ahead became the leader, and expired a hold of ten minutes at once. A leader whose clock was behind stored deadlines with the same effect on a correct successor.

**Cause.** Each leader used only its own wall clock, to store a deadline and to restore a timer.

**Fix.** Both use the *shard time*, the median of the three replicas' clocks. A leader pings its followers once a second, and advances their samples with its monotonic clock. A sample is an interval from the ping to the pong.
If the leader's clock is within it, the two count as equal, so a delayed message does not move correct clocks.

With only one follower's sample, a deadline takes the later of the two clocks and a timer the earlier. With none, the leader restores no timer, and refuses a hold or extension as `unavailable`, which clients repeat.

The first version had a timer for the pings, and failed the tests that require an idle leader to have none. Raft's heartbeats wake the leader anyway. The first test restarted the leader, which won the election again, so it passed without the fix.

**Cost.** Two pings a second for each shard. A new leader restores its timers after one round trip, or after 250 ms if the clocks differ and a follower is silent. One wrong clock beside a silent replica can make an expiry late,
by at most the hold's timeout.

**Two wrong clocks** look like one with the opposite error. They need the [hold clock](../hold-clock.md).

**Tests.** `TestOneWrongClockDoesNotMoveTheExpiryOfAHold`, `TestFastClockBesideASilentReplicaDoesNotShortenAHold` and `TestLeaderWithoutAClockSampleCommitsNoHold` in `internal/tester/scenarios`, and the mutation
`new-leader-trusts-the-faster-clock`.
