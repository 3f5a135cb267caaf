# The retry of a committed Transact returned ErrInvalid

**Found by** an independent test of the clients and connectors.

**Symptom.** A function took its second key from a cart, which its commit deleted. The retry got "key is empty", which claims that nothing was charged. `rail.Service.Confirm` likewise returned `ErrHoldNotFound` once the cart was deleted.

**Cause.** The error of a fetch was returned without a validation of the earlier reads or a lookup of the ID. `Confirm` returned the error of its read in the same way.

**Fix and cost.** An invalid fetch takes the path of the function's own error, whether the client or a shard refused it: stale reads cause a rerun, and a recorded outcome takes precedence. The keys of an invalid first read are still the fingerprint, so it matches no other transaction. `Confirm` looks up the ID, and repeats the commit from the stored order, so that the cluster tells a retry from a reused ID. If the order is deleted too, it returns a `*MismatchError` with the recorded outcome. The Java example looks up its payment's ID likewise. Only the failing calls make more requests.

**Test.** `TestInvalidFetchNeedsValidReadsAndNoOutcome`, `TestInvalidFirstFetchMatchesNoRecordedTransaction` and `TestRepeatedSteps`.
