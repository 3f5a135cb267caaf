# The retry of a `rail` purchase in another mode was a mismatch

**Found by:** the independent test of clients and connectors.

**Symptom.** During a deployment that changes `Service.Mode`, a purchase that had charged its rider was reported as another purchase's ID.

**Cause.** `ModeDelta` records a request hash, and the other modes a fingerprint. The cluster never takes one for the other.

**Fix.** Both derive from the same operations, so `rail` compares the recorded outcome with each.

**Test.** `TestRetryInAnotherModeIsADuplicate`.
