# A read after the transaction's own release lacked the returned units

**Found by** an independent test of transactions.

**Symptom.** A hold had 4 of 10 seats. A function of the Go SDK's `Transact` wrote `ReleaseHold`, and then read 6 seats, although reads include the transaction's own writes. It could report "too few seats" for 7.

**Cause.** The session applies the attempt's operations to the fetched rows, and skipped a release, whose additions only the hold's active row has.

**Fix.** A read that follows a release also reads that row, after the counters. Rejecting such reads as invalid would have broken functions that read other rows.

An independent test of that fix got validated errors from impossible reads: a hold was confirmed between two reads, or its counter had been replaced. A change of the hold's state is now a conflict, and the reversal has its guard.

**Cost.** One more round for each read after a release, and two for the first read after several. In protocol 5, an exact read may name the active row of one hold.

**Test.** `TestReadIncludesTheTransactionsOwnRelease` and `TestReadsAfterAReleaseAreConsistent`.
