# The lock of a restart marker outlasted its killed node

**Found by** an intermittent failure of `TestDownKeepsTheMarkersOfNodesThatItDidNotStart`.

**Symptom.** `cluster down` kept the marker of a node that had just been killed. Directly after `wait` returned, the marker was still locked in 88 of 100 kills on Linux 7.3.

**Cause.** The `flock` and the mapping shared an open file description, and the kernel can release a mapping after it reports the exit.

**Fix.** The mapping has its own description. The marker was then locked in 0 of 200 kills.

**Test.** `TestMappingOfAMarkerDoesNotHoldItsLock` in `internal/node`.
