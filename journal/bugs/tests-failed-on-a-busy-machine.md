# Process tests failed on a busy machine

**Found by** repeated runs on overloaded cores, some with the test process stopped at random for up to 1.3 s.

**Symptom.** These tests failed on a correct product.

| Test | Cause | Fix |
|---|---|---|
| `TestReplaceHostEndsTheWaitOfAnExcludedReplicaWithoutLoss` | It ran `replace-host` before the restarted peer's first sync, and the command rightly refused. | It waits until the peer has rejoined. |
| The four fault tests of the runner with a client timeout of 1 s | A stall of the test process for 500 ms is a generator lag that makes a run inconclusive. | A goroutine measures the stalls of the process. A lag that they explain is accepted if it is the only reason against a pass. |
| `TestRelayFailureLosesNoMessage`, once in CI | It paused a relay of the current route. A relay starts with its first connection, and that one had none yet. | The test starts it first. |
| `TestExcessIsRefusedWithRetryDelay` | A stall of the test process also stalls the uploads that fill the memory, and the node rightly evicts them. | [No eviction can end its uploads](tests-excused-slow-machines.md). |
| `TestOperatorRecoversFromADeadHostBesideARebootedOne`, `TestReplaceHostEndsAWaitThatRetirementCannot` | Two machines lost power one after the other. If that took longer than `exclusion_timeout`, the first was excluded, and needed another `force-rejoin` (inferred from the logs of one failure). | All processes of both get their signal at once. |
| `TestBatchesAndStreams`, and any test that keeps a fetch token or an advisory lock | After a slow start another replica led, and returned the leadership during the test. | `clustertest` and `puckettest` wait for the preferred leaders. |
| The tests on stored clusters, in two checkouts at once | Restart markers are named by the cluster ID, so each run saw the other's. | They take a lock. |

**Not fixed.** At loads of 400 to 1,000, or with a saturated disk, a dozen tests and the chaos runs miss their timeouts or get refusals. Once, at a load of 440, the manual's first `cluster status` showed
the return of a leader after a slow start. `TestRacingAndRepeatedCheckoutStepsConserveTotals` and `TestMovedReplicasFindEachOtherWithoutSavedLocations`, which had each failed once,
passed 253 and 98 runs on shared cores, most or half of them with random pauses. `TestSlowMachineThatLosesPacketsLosesItsLeader` passed 24 seeds.

**Scheduling.** With `sched_autogroup_enabled`, each detached node gets as much CPU time as all processes of the test's session, and `nice` acts only within one session. A resharding chaos run
needed 7 to 9 s to resolve its outcomes on a busy machine, and 1.1 to 1.7 s in a session of its own with a higher priority.
