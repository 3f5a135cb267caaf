# `reached_present` moved behind a load balancer

**Found by** an independent test of the clients.

**Symptom.** A consumer that stops at the present never ended while sales outpaced it.

**Cause.** Only the suspended subscription had the target timestamp, so every other server took a new one.

**Fix and cost.** The continuation includes that timestamp, and a checksum of the cursor to which it belongs.

**Test.** `TestContinuationHasPresentOnlyForItsCursor`, which covers the encoding only.
