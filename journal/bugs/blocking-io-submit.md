# A blocking `io_submit` froze the process, or hid a slow disk

**Found by** an independent test of the storage layer.

**Symptom.** On a frozen file system, the whole node stopped answering, `/healthz` included. On ext4 with `data=journal`, a leader with a slow disk kept leading, and reported scheduling delay instead of sync latency.

**Cause.** The log assumed that `io_submit` never blocks. It was a raw system call, which the Go runtime cannot preempt, so the next garbage collection stopped every goroutine.
Where the call completes the whole write, its time counted as the event loop's delay, which is subtracted from the sync latency.

**Fix.** The call goes through the scheduler. After three consecutive calls of 2 ms or more, the log writes on its goroutine for ten minutes. The event loop still waits for the one call that meets a freeze, like a paused process.

**Cost.** Each log write enters the scheduler, which can wake the runtime's monitor thread; the CPU time was not measured. A starved process can suspend AIO without need, which costs CPU time only.

**Tests.** `TestBlockedSubmitLetsTheRuntimeStopTheWorld` and `TestSynchronousSubmitsMoveWritesToTheGoroutine`, which block the call with a pipe.
