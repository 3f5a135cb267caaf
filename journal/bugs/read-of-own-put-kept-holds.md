# Reading one's own put let old holds return their units

**Found by** the independent check of recorded histories.

**Symptom.** A hold had 4 of 10 seats. A Go `Transact` put 10 and then read that key. The hold's expiry made it 14, although the function never saw the stored row.

**Cause.** The read fetched the stored row, only to overwrite it with the attempt's put. The key was then in the read set, which makes a put an update. The other clients show no own writes.

**Fix.** A key that the attempt has replaced is answered from its writes, and stays out of the read set. `GetCommittedRows` and `check_version` still make the put an update.

A `put_counter` that keeps a bound needs the stored row, so the first read of its key after it is invalid. Inserting a `delete` before that put was rejected: it would shift the operation index in the recorded outcome,
and make the request of a retry depend on whether the counter existed.

**Cost.** Such a function must read before its `SetCounter`, or give both bounds. Every other read of an own put saves its round trip.

**Test.** `TestEffectOfEveryWriterOnEveryKindOfHold`.

**Earlier clients.** The fix is in the SDK, and a node cannot tell that fetch from a real read. The independent check of the clients' record met the bug again with the Go client of d58e5dfc, once in 19,503 commits.
