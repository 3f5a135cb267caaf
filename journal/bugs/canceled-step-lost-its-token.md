# A canceled CommitFetched lost its token

**Found by** an independent test of the clients.

**Symptom.** After a cancellation, the documented retry of a committed purchase got `*MismatchError`.

**Cause.** The token came only from the step's callback, so a canceled or unstarted step returned none. An empty token starts a transaction without the fingerprint, the priority or the record of an unknown request.

**Fix and cost.** Such a step derives a retry token from its argument, which for a canceled commit records that a request may take effect. A step with invalid arguments returns its token unchanged. It costs one more decoding of the token, on those paths only.

**Test.** `TestCanceledStepReturnsRetryToken`.
