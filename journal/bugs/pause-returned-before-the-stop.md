# A paused node could still answer

**Found by** a review of the tests that use real processes.

**Symptom.** On a busy machine, `Supervisor.Pause` returned while all threads of the node still ran, within 23 pauses in each of five runs. Tests that pause a majority and expect no commit depended on that race.

**Cause.** `kill` only queues SIGSTOP for one thread. The others stop once that thread has been scheduled, or has returned from a sync.

**Fix.** `Pause` polls `/proc` until a thread has stopped.

**Tests.** `TestPauseReturnsAfterTheSignalIsDelivered` fails without the fix.
