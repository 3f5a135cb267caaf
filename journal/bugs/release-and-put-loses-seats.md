# A release and a put of one counter lost the returned seats

**Found by** a review of the manual, which only said not to do it, and reproduced on real processes.

**Symptom.** A hold had 4 of 10 seats. A transaction read the counter (6), released the hold, and put 5 to sell one seat. It committed, and 5 seats remained instead of 9.

**Cause.** A read or `check_version` sees the row from before the release, and the later put overwrites the reversal.

**Fix.** Once the probe has returned the hold's reversal, the coordinator answers `invalid_argument` if a later `put_counter` updates one of its keys. The error names the key and the hold.
The check follows the lock of the outcome row, so the retry of a transaction that an earlier release committed still gets its outcome. A put before the release gives 9, and a put without a read or
version check replaces the counter, as before.

Moving the put ahead of the release was rejected: a caller that had added the 4 seats itself would get 13.

**Cost.** Such a transaction must use `add`, or the other order.

**Test.** `TestPutOfObservedCounterAfterItsReleaseIsInvalid` in `internal/core/txn`.
