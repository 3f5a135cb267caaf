# Leader changes while CPU time is short

## Problem

With 144 nodes on 4 cores, a leader can wait a second for a CPU. Its followers took it for dead, it took its late poll of the
log for a slow disk, and each change was then undone by a return to the preferred leader. Every change aborts the
transactions in progress. A fixed `election_timeout=3s` left the transfers, and would slow every real failover.

## Design

The event loop measures its *scheduling delay*: the time for which work was due or in progress between two calls of
`Advance`. A replica keeps a peak with a time constant of 5 s, and sends it in every header. One sample can at most
double the peak and add 20 ms, so a pause or a clock jump does not count.

| Decision | Rule | Test in `replica/starvation_test.go`, which fails without the rule |
|---|---|---|
| Election, lease, step-down, snapshot timeout | Add 32 times the group's peak above 20 ms, at most 4 s | `TestCPUStarvationCausesNoLeaderChange`, the two silent cases |
| Slow disk | Subtract 4 times the own peak from each sync | The same, late polls |
| Unreachable shard | A round grows by a quarter of that allowance | `TestLatePongsCauseNoTransferDuringCPUStarvation` |
| Return to the preferred leader | Both peaks at most 40 ms, or the target's at most 10 ms | `TestLeadershipReturnsOnlyAfterCPUStarvation` |
| The same, for a whole zone | 16 slots, 300 ms apart | `TestLeadersOfOneZoneReturnAtDifferentTimes` |

The factor of 32 is an estimate, and I tried no other. It is large because the kernel runs an idle follower much sooner than a busy leader.
A candidate whose host has idle time [now uses a factor of 2](health-model.md#causes-found-on-twelve-servers).
The cost is a failover of up to 4.7 s while the group is starved, and for about 10 s afterwards.

## Wrong guesses

- The leader's report alone comes too late, because its first long wait precedes the report. So a follower whose leader is
  overdue wakes every 10 ms to measure its own delay, and adds the allowance when the timeout expires.
- An idle follower has no timer, so it reported no delay, and leadership returned to it. It now wakes every 100 ms while a peer reports one.
- I had not counted the reachability probe as a timeout. It caused two of the three transfers that remained.

Considered and not built: `/proc/pressure/cpu` and `schedstat`, which exist only on Linux and not in the simulator, and the
gaps between heartbeats, which packet loss also produces.

## Measurements

144 nodes on 4 cores, 3.4M rows, 5,000 purchases a second with a surge of 100,000 for 10 s, and a timeout of 1 s. Single runs,
on a machine with other work. The counts include the start, the load and the final check.

| | Elections beyond the first 48 | Slow disk | Preferred leader | Unreachable shard |
|---|--:|--:|--:|--:|
| Before | about 105 | 12 | 35 | 0 |
| Without the rule for the probe | about 5 | 0 | 1 | 2 |
| All rules, on a later build | 2 | 0 | 0 | 0 |

The two timeouts of each later run came within 2 s of the start, with a follower's delay of at most 21 ms. A follower cannot
tell a leader that stalls alone, without warning, from a dead one.
