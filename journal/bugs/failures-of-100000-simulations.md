# Ten failures in 100,000 simulations

**Found by** seeds 7000000 to 7099999, on c703303b. None lost a commit or gave a wrong answer. All but 7073242 also fail on c33f5091. None is fixed.

| Seeds | Symptom | Cause |
|---|---|---|
| 7082920 | A node panics with `operation on locked key`. | From the trace and the code: a deposed leader, which has not heard of its successor, has prepared a branch with a failure. The successor prepared the same branch without one, and the coordinator sends its commit to both. `hasCountedVote` compares only timestamps, so the deposed leader applies the failing steps. It can commit nothing. A fix would not count a vote with a failure for a commit; that was not tried. |
| 7029352, and by its symptoms 7069946 | A leader's disk stalls, and its shard commits nothing until the stall ends. | The rule `slow_disk` needs a third replica that can lead. That replica lags, and its entries are on the stalled disk. The up-to-date follower could supply them as leader. |
| 7086455 | A cancelled migration still has foreign rows after 10 s without faults. | Not established. Its leader still logs about 30 entries a second, so the purge may only be slow. |
| 7007300, 7044611, 7051785, 7073242, 7085365 | A claim is refused as `overloaded` in a phase in which all calls must be answered. | Inferred: these runs count each row operation as 8 MiB, so three of them reach the documented budget of 24 MiB. |
| 7003196 | A shard has no leader 10 s after healing. | Two replicas were replaced or rolled back, and wait for `force-rejoin`, as they log. The third is intact but cannot prove it. The simulator expected no wait; which of the two is wrong was not established. |

**Tests.** `TestKnownIssueDeposedLeaderAppliesACommitThatItHasRejected`, `TestKnownIssueStalledLeaderStaysBesideALaggingFollower` and `TestKnownIssueCancelledMigrationDoesNotEnd` are expected to fail.
