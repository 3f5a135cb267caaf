# Mutations and scripted scenarios

## Problem

A tester that has only ever passed proves nothing. It must fail on known bugs, and those bugs must not be in
the shipped binary.

| option | result |
|---|---|
| Flags or build tags in the store | Not built: branches in the most delicate code, and a way to ship a bug. |
| Patch files | Not built: they break when any nearby line changes. |
| One text replacement each, through `go build -overlay` | Chosen. |

The cost is that edits break anchors: one refactoring of the lock table changed 7 lines of the list. A unit test names
them in 30 ms. Only a verdict counts as a detection. A build error, a timeout or an inconclusive run does
not, and a control without a mutation must pass.

## First results

The first pass used 2,000 to 3,000 seeds for each mutation. 38 of 39 were caught, 6 of them only by a scenario.

- **`backup-misses-late-delta` survived.** It needs an addition from before the backup's timestamp to be applied
  after one from beyond it. `TestRuleBackupIncludesLateAddition` now scripts that.
- **`addition-wraps-around` escaped the simulator,** whose values were all small. With additions near the `int64`
  limits it fails at seed 6. That change also exposed a false alarm in the checker ([checker.md](checker.md)).
- **`log-never-syncs` was caught in one real run and missed in the next.** The injected power loss tore only the
  last unsynced write of a file. That is all that a correct log has, so the injector assumed what it was meant to
  test. It now loses every unsynced write, and the mutation was caught in 4 runs of 4.

## Results at commit e83173d

| first detector in random simulation | mutations | first failing seed |
|---|---|---|
| Checker | 26 | 1 to 929 |
| Liveness check | 4 | 6 to 99 |
| Replication monitor | 3 | 2 to 118 |
| Assertion in the store | 1 | 1 |
| None in 3,000 seeds | 4 | |

The last four are caught by scenarios: `deposed-coordinator-presumes-abort`, `absent-row-has-no-version`,
`absent-version-omits-term` and `wait-for-in-doubt-holder`. The first three need three or four messages in one
order. The fourth only costs availability during a fault, which the simulator does not measure. In turn, 7 mutations
that random simulation catches pass every scenario, so neither replaces the other.

Seven mutations also ran for 20 s on 9 real processes, once each:

| mutation | real cluster |
|---|---|
| `acknowledge-before-sync`, `release-prepared-lock-on-timeout`, `skip-validation`, `sold-out-for-reserved-units` | Caught by the checker. |
| `vote-with-empty-disk`, `read-from-deposed-leader`, `snapshot-forgets-ids` | Missed. |

## Scenarios

Two leaders at once are hard to arrange with timeouts, because a cut-off leader resigns at about the time that
its followers elect another. The scripts instead set a long election timeout and advance the followers' clocks.
Where a script could miss its window, it asserts that the step happened, for example that the deposed leader
did evaluate the read.

The scenarios found no safety bug. They showed two inefficiencies, in simulated time, at commit e83173d or before:

- **Overload on one exclusive row** (`TestCase09`). The oldest waiter got the lock just before its deadline and was
  aborted after its prepare: 2,080 prepares for 1,371 commits, and 78% of capacity during the surge. A first draft of
  the test required 80%, a figure taken from the overload workload, and failed. It now has the case's own limit (90% of
  the baseline within 10 s), and requires at least the baseline during the surge.
- **Opposite lock order in separate fetches** (`TestCase08`). 1,000 buyers took 20 s, with 2.5 attempts each and 2,800
  revocations after a grace period of 8 ms. The test's clients have a timeout of 60 s; the default is 10 s.

## Scenarios that were weaker than their cases

| case | weakness | now | result |
|---|---|---|---|
| 8 | One seed, and a timeout of 60 s. | Six seeds, and the default 10 s. | Failed in all 12 runs. Fixed in the lock table ([hot-keys.md](hot-keys.md)). |
| 9 | Memory was not asserted. | A leader retains at most 64 KiB and 4 KiB for each open call, and no refused request is prepared. | 1.9 KB a call, through 16,000 refusals. |
| 12 | The clock never went back. | A node's timer clock in the simulator, and the wall clock of real nodes, go forward and back. | See below. |
| 13 | The log tore only between records. | Real nodes lose power until a frame is half written, and must keep their files. | Passed. |
| 14 | 50 purchases a second. | Also 1,000 a second, on a row that the leader reports as hot. | Passed. |
| 16 | The negative quantity stopped at `Order.Validate`. | It goes through `rail.Service` on real nodes, and past validation into the store. | Passed. |

The Go heap cannot measure case 9, because it also holds the history and the simulated disks. The test adds up the objects
that the engine references.

When the timer clock of a leader goes back 8 hours, its followers elect another and commit at the full rate, and the history
passes. That node then applies nothing until it restarts, because its timers are 8 hours late. A real node reads Go's monotonic
clock, which does not go back, so the core has no code for this and the scenario restarts the node before its last checks.

The store cannot tell a negative quantity from a restock. It rejects one only at a row's `max`; `rail.Service` rejects all.
