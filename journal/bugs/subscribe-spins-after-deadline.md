# After its deadline, `Subscribe` spun forever

**Found by** an independent stress test.

**Symptom.** With `Connect-Timeout-Ms` and a client that kept reading, the stream never ended. It sent about 70,000 empty batches a second, and no transaction.

**Cause.** `readBatch` took the expiry of the call's deadline for that of its own wait for a checkpoint.

**Fix.** `Subscribe` checks the deadline before each batch, and ends with `deadline_exceeded`.

**Cost.** None.

**Test.** `TestSubscribeEndsAtItsDeadline`.
