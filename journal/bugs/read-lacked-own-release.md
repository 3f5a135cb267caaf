# A read after the transaction's own release lacked the returned units

**Found by** an independent test of transactions.

**Symptom.** A hold had 4 of 10 seats. A function of the Go SDK's `Transact` wrote `ReleaseHold`, and then read 6 seats, although reads include the transaction's own writes. It could report "too few seats" for 7.

**Cause.** The session applies the attempt's operations to the fetched rows, and skipped a release, whose additions only the hold's active row has.

**Fix.** A read that follows a release also reads that row, after the counters. Rejecting such reads as invalid would have broken functions that read other rows.

**Cost.** One more round for each read after a release. In protocol 5, an exact read may name the active row of one hold.

**Test.** `TestReadIncludesTheTransactionsOwnRelease`.
