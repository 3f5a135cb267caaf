# Operations on wide holds exhausted memory

**Found by** an independent test of the memory limits.

**Symptom.** 40 transactions that each extended 512 holds with 64 KiB of keys took nodes to 3 GiB, and stalled the shard.

**Cause.** Every limit counted the request, which has only the ID of a hold. An extension logs the whole row, a confirmation kept it in the lock table, and a release or expiry expands it to operations.

**Fix.**

- A lock entry omits the reversal of a wide hold unless an extension or probe needs it. It keeps the first bytes, from which `GetOutcome` reads the deadline.
- A loaded request is charged for its hold rows, and is refused before it has a lock if the others have 24 MiB. A large one is also refused while 24 MiB of the log are unapplied.
- A coordinator charges each probed reversal in the same way. Expiries have their own budget, and are repeated after 200 ms.

Nothing waits for a budget, so there is no deadlock. A transaction is judged by the charges of the others, so the largest valid one still commits.

**Cost.** A burst of such transactions is refused as `overloaded`: 39 of those 40 in one run, in which the shard committed again within a second. The leader then peaked at 624 MiB,
and its followers at 270 MiB. A cut treats wide holds like other large values: it can fail if a transaction confirms more than 4 MiB of them while it is armed.

**Wrong guess.** The first test of the unapplied log passed without the fix, because admission stops at four sealed batches and its four fitted the limit.

**Tests.** `internal/core/txn/extension_bytes_test.go`.
