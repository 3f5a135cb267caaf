# `transact` committed with the client's internal fingerprint

**Found by:** the independent test of clients and connectors.

**Symptom.** In Node.js and Python, a function without a fingerprint threw before its first read while its shard had no leader, and committed in its next run. A repeat was then a mismatch, and another transaction with that ID, which threw, got `committed`.

**Cause.** The `Validate` of such a run needs a token, which the client obtains with a constant fingerprint. The retry token of a refusal kept it.

**Fix.** The next run continues the token from before the failed one.

**Test.** "No run continues the token of one that failed before a read", in both clients.
