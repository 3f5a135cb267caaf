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
