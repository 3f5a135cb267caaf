# The expired ID of a hold cleared the status `unknown`

**Found by:** a review of the SDK, and reproduced by the independent test of the clients.

**Symptom.** A retry that released a hold with an expired ID ended with an error and no status. The first request, which had no such release, then committed.

**Cause.** `HoldIDExpiredError` wraps `ErrIDExpired`, which was taken for proof that the call's own ID can no longer commit. Node.js and Python had the same mistake.

**Fix.** Go keeps `unknown` beside the error. A Node.js or Python result is either a status or an error, so their `transact` aborts the ID before it throws. A plain commit repeats the same operations, so no earlier request of it can commit either.

**Test.** `TestOnlyTheCallsOwnExpiredIDClearsUnknown`, and "a retry aborts its ID before it reports the expired ID of a hold" in both clients.
