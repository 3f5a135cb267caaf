# An injected power loss failed after a corruption

**Found by** one run of `checkout-chaos` on a saturated machine.

**Symptom.** The run ended `inconclusive`: `discard unsynced writes` did not find a log segment of a node whose disk had been corrupted 25 s earlier.

**Cause.** Inferred, because the node's log was not kept: the node had moved the segment to its quarantine, which bypasses the fault injector, while the injector tracked an unsynced write to it.

**Fix.** The quarantine and the removal of a moved replica go through the injector, which follows a renamed directory.
A first fix made `CutPower` ignore every missing file. A review found that a power loss then counted as injected although any file that had moved kept its unsynced writes.

**Tests.** `TestCutPowerFollowsAQuarantinedFile`, `TestCutPowerFailsForAFileThatMovedWithoutTheInjector`.
Both fail if the change of the injector is reverted. No test shows that the node's quarantine uses the injector.
