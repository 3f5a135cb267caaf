# Bit operations on large rows exhausted all replicas

**Found by** the independent tests of limits and of assigned seats.

**Symptom.** 1,000 transactions of 6 KB, each with 256 `release_bits` on rows of 16 KiB, ended all three replicas of a shard, and again after each restart. Single claims on such rows, prepared by
other shards, kept the log so full that the shard started none of its own transactions.

**Cause.** A bit operation logs its whole row, but admission and the budget of prepares counted only its request. Each commit also sealed a batch of 4 MiB, so the next logged the same rows again.

**Fix.** Rows count in a request's [cost](../request-cost.md). It waits for its turn, for the budget of rows and for the log before it loads them, and a new leader restores the charges.
A batch that one commit has filled with bit rows stays open for further commits on them. An entry that only its contention score keeps drops its large value.

**Cost.** A shard has at most 24 + 24 MiB of such rows in undecided transactions, and as much waiting. Of the claims of 3,000 concurrent callers on distinct rows of 16 KiB, 3% were refused as `overloaded`.

**Tests.** `TestBitOperationsLogABoundedSizeInEachIteration`, `TestPreparedBitOperationsCountTheirRows`, `TestCommitsOfOneBatchLogTheirLargeRowsOnce`, `TestContentionScoreKeepsNoLargeValue`, `TestRowsFromTheDiskWaitForTheBudgetInBoundedMemory`.
`TestUnappliedExtensionsCountInTheLimit` allowed 16 to 32 MiB in one step, and now requires the 13 MB of a single transaction.
