# A put with selections crashed the leader in a transaction with many operations

**Found by** the [independent check](../independent-check.md), in one of its first 16 runs with assigned seats.

**Symptom.** A leader panicked with `has no selections for the put of key`. The transaction had 13 operations, and the twelfth was an `add_first` on keys of 8 bytes.
If a participant owns the row, the decision is durable before the panic, so each of its next leaders would receive it and panic too.

**Cause.** `ResolvePut` has its own decoder of selections, which allocates nothing. It skipped each operation index with `ReadCount`, which fails for a value above the number of remaining bytes.
So a request crashed a node if a selection's index exceeded the encoded size of the selections from there on. Every test had its choices among the first operations, or long keys.

**Fix.** The index has the bound that `ReadSelections` uses. Every other call of `ReadCount` reads the length of a sequence.

**Test.** `TestStoredSelectionsHaveAnyOperationIndex` and `TestLongTransactionStoresItsSelectionsOnAParticipant`.
