# A run that ended early reported false violations

**Found by** a `checkout-chaos` run with resharding that ended early.

**Symptom.** Beside the cause of its end, the run reported counters below their minimum and false rejections. A run without resharding or faults did the same when one node was killed after its checkouts.

**Cause.** No client sends the expiry of a hold. The generator looks the expiries up after its streams, so an early end leaves them out of the history. The replay then lacked their reversals. An unresolved ID already skipped the replay, which hid the bug in most such runs.

**Fix.** The checker does not replay a history that has a committed hold and no final state, and says so. The verdict of such a history was at best `inconclusive` before, too.

**Test.** `TestMissingExpiryIsNoViolationWithoutAFinalState` in `internal/tester/checker`.
