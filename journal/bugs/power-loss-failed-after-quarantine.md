# An injected power loss failed after a corruption

**Found by** one run of `checkout-chaos` on a saturated machine.

**Symptom.** The run ended `inconclusive`: `discard unsynced writes` did not find a log segment of a node whose disk had been corrupted 25 s earlier.

**Cause.** Inferred, because the node's log was not kept: the node had moved the segment to its quarantine, which bypasses the fault injector, while the injector tracked an unsynced write to it.

**Fix and cost.** `CutPower` ignores a file that no longer exists. A quarantined file keeps its unsynced writes, and no node reads it.

**Test.** `TestCutPowerIgnoresAQuarantinedFile`.
