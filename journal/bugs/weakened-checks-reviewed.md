# A second review of checks that had become weaker

**Found by:** review of the commit log, after [the first](weakened-checks.md). The reviewer wrote none of these changes.

| Change | Verdict | Evidence |
|---|---|---|
| 578cdf74: only unit tests detected `limits-ignore-the-round-trip` | Restored | Its detector is `TestRoundTripJumpAtHighRateKeepsTheThroughput`, whose latency rises to 1.79 s with a limit of 1.65 s. |
| 578cdf74 deleted the test of an operation that one shard's format lacks | Unreachable, and guarded | Every leader raises its shard to format 5, which has all operations. `TestEveryServingShardSupportsEveryOperation` fails once that changes. `TestRequestNeedsTheFormatOfItsMethodAndOperations` covers the coordinator's check. |
| 4382cce9: `TestEquallySlowRelaysAreKept` clears early reports | Restored | `TestNewDelayOfAllRelaysCausesNoReport` has its own clock and rejects any report. It fails without `hasSameDelay`. |
| eb644974 resets a relay's suspension | As strict | The reset precedes the call under test, and the assertion is the same. |
| 82a57d52: a restarted successor counts as a lost disk | Partly restored | `TestRestartedNewInstanceOutlastsTwoLostDisksInTurn` runs one omitted schedule, which converges. Without the exception, 1,000 seeds of random retirements pass too. The wait of the original seed was not reproduced, so the exception stays. |
| 20b5ef72 replaced the test that exact reads take no locks | Weaker by design, and bounded | At a delay of 60 ms reads take locks, so that writers wait at most 50 ms. `TestExactReadsTakeLocksOnlyBesideAVerySlowShard` requires none at 10 ms, and none 500 ms after the longer delay. |
| bb9765df: a slow shard in place of a slow leader | As strict | Since 88f32846 it has both, with the original delay, rate and assertion. The slow shard detects `admission-counts-proposed-batches`. |
| 871a43a7: a leaderless shard may refuse after 300 ms, not 200 | Tightened to 250 ms | The clock is simulated. The refusal, which includes the lookup of the ID, takes between 210 and 250 ms. |
| ac91c0d3: tests wait for the preferred leaders | Restored in the simulator | `TestTransactSpansTheReturnOfThePreferredLeader` has that change between a fetch and its commit. No test on real processes forces it. |
| e69ae4c2: scripted tests detect six mutations | Five as strict, one narrower | All six, and nine of retirements, are detected, and the random seeds still run. For `aio-write-never-syncs` the test checks the descriptor's flags, not a lost write. Random retirements remain weak. |
| The checker passes wide bounds, and skipped a replay | Partly fixed earlier | `TestBoundsExceedTheInitialValueOnlyInARequestedDirection` and `TestHistoryWithAllHoldLookupsIsReplayedWithoutAFinalState` cover the fixes, and `TestKnownIssueBoundsBeyondAllRequestsPass` the rest of the bounds. [Timeouts of a rare key](isolation-check-missed-stalls.md) still pass. |
| Random faults omit the rollback of seed 706651 | As strict as the fault model | `rollBackMachine` is still drawn whenever the peers have evidence. The other case is [outside the model](machine-rollback-goes-unnoticed.md), and has an expected failure. |

## Features of the simulator's seeds

Remainders of the seed selected the features, so holds never met the low threshold of return groups. From seed 10^6 of each range, each feature has its own hash (`GetFeatureSeed`).
Lower seeds keep their schedules, because mutations are detected by some of the first 12,000: 72 of them had the same numbers of calls, faults and events before and after.

Of 15,000 new seeds, and 1,500 with an accepted loss, [one failed](lock-waiters-fill-the-budget-of-their-holder.md). `TestUnpinnedSeedsPass` runs the first 150.
