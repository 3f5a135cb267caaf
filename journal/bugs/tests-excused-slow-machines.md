# Tests had lost strictness to tolerate a busy machine

**Found by** reviews of [the changed tests](tests-failed-on-a-busy-machine.md).

**Symptom and cause.** A test in real time cannot distinguish a slow machine from a slow product, so each tolerance also excused a defect.

**Fix and tests.** Each property has a test that does not depend on real time. The product did not change, so there is no cost.

| Tolerance | Strict test |
|---|---|
| `runToVerdict` excuses the generator's lag during process stalls. | `TestWorkerKeepsItsScheduleDuringAnOutage` allows one tick, in simulated time. It does not cover a call that blocks in the SDK. |
| `TestExcessIsRefusedWithRetryDelay` started again after a stall. | It runs once, with a server in its own process and uploads that no eviction can end. `TestSlowUploadsAreEvictedOnlyOnceTheyStall` has the eviction, in simulated time. |
| The API's snapshot test repeats a slow close. | `TestOneCloseExpiresASnapshotForAnotherClientWithoutATimeout`, on the simulated cluster |
| Python's failover test measures no wait in C code. | `test_failover_blocks_only_in_measured_waits` lists the client's calls of blocking C functions. Inside gRPC, only the dials are counted. |
| Bytes in transit restart the count of liveness checks. | `TestSilentConnectionClosesAfterExactCheckCount` reads nothing between its checks. |
| `AllowForks` disabled `checkExclusion`. | It does so only while a rolled-back former holder runs. |

`TestHugeHeapHasLaterAllocationsButNotTheBallast` failed with `-count=3`, because the advice of one execution outlasts it. Each now has its own process.
