# A repeated cancellation or payment was rejected for a misleading reason

**Found by** an independent test of the clients and connectors.

**Symptom.** A quarter of the repeated cancellations of a refunded order got 409 from the checkout example. A payment for a released cart could get "insufficient funds".

**Cause.** Several guards failed, and a rejection names whichever shard fails first. Package `rail` and the examples relied on one particular reason.

**Fix and cost.** `Refund` has read and validated the cancellation, so for a cancelled order it sends only that guard. After a rejection by the wallet, `Confirm` and the Java example look up the hold, and report its end if it has ended. That adds one lookup to such a rejection, and the status is `unknown` while the hold's state is not available.

**Rejected.** The coordinator could wait for all votes, and name the lowest failed operation. Every rejection of a sold-out train would then wait for its slowest shard.

**Test.** `TestRepeatedSteps` in `rail`, and `TestCheckout` of the Java example.
