# The repeat of a committed Commit with a token was refused

**Found by** an independent test of the transaction protocol.

**Symptom.** If a fetched row was hot, every exact repeat of a committed request got `refused` with `conflict`.

**Cause.** The hot row's shard coordinates such a request. It found the transaction's own write, and refused without asking the shard of the ID. Bulk and redirected requests have such a coordinator too.

**Fix and cost.** After a conflict, the session looks up the ID, and returns a recorded outcome as the coordinator would: duplicate, rerun or mismatch. Each conflict of a `Commit` with a token costs one lookup. The Go SDK's `Transact` does not pay it, since its next attempt finds the outcome.

**Test.** `TestRecordedOutcomeTakesPrecedenceOverConflict`.
