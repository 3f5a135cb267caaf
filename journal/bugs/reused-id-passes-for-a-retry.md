# Without a fingerprint, a reused ID passed for a retry

**Found by:** review of the documented limits.

**Symptom.** A `Transact` that added 200 under the ID of one that added 100 was answered `committed`, as a duplicate, and was not applied.

**Cause.** The default fingerprint was the keys of the first read. An earlier analysis concluded that no fix exists, because a true retry may write anything. But the undecidable case can be an error that carries the recorded outcome.

**Fix.** There is no default. See [the options](../client-outcomes.md#a-rerun-or-the-reuse-of-an-id).

**Test.** `TestAnotherTransactionWithTheSameFirstKeysIsAMismatch`.
