# Agents finished cancelled moves

**Found by:** the independent test of the agents.

**Symptom.** After `remove-hosts`, both `cancel-moves` and `state=maintenance` exited 0, and the host still lost all its replicas. A move that had begun at a low `bytes_per_second` kept that rate.

**Cause.** The commands changed only the hosts' states, and the controller continued a move whatever those were. A destination read its rate once.

**Fix.** `cancel-moves` drops the planned moves, marks the running ones as cancelling, and waits until each has ended. It reports those that were already sealed, which complete.
The controller does the same for `is_paused`, and for a source or destination in maintenance. A destination reports its rate, the controller repeats `StartMove` if that differs, and the copy reads it at least once a second.
The balancer leaves an empty host alone while a dropped destination has its base port, because the next plan would otherwise leave that port closed.
Cost: a pause discards the running copies. A destination of d58e5dfc keeps its rate until it is cancelled.

**Tests.** `TestOperatorEndsPlannedAndRunningMoves`, which replaces a known-issue test, `TestNewRateReachesARunningMove`, `TestNewRateAppliesToADelayedChunk`, `TestCancelledMovesToANewHostKeepItsBasePortInUse`, `TestRandomFaultsAndCancellationsEndInAHealthyCluster` and `TestCancellationAndNewRateReachRunningMoves`.
