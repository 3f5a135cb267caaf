# A snapshot call on a full queue overflowed the stack

**Found by** independent tests of overload and of the clients.

**Symptom.** `OpenSnapshot`, or a read or scan in a snapshot, ended a node, gateway or Go program with `fatal error: stack overflow` if the session's queue was full.

**Cause.** Both retry loops use a delayed request as their timer. A full queue refuses a request within `StartExchange`, before its delay. The handler then retried at once,
and the session's clock does not advance within an iteration, so the deadline never ended the recursion. The pages of backups and `ScanHolds` share the reader's loop.

**Fix.** If the delayed request ends before its start time, the call ends with that refusal, `overloaded`, like any other call on a full queue. The other retries of the session follow a response from a node, so they cannot recurse.

**Cost.** None. Exempting delayed requests from the limit would also have ended the recursion, but refused calls would then have kept memory until their deadlines.

**Test.** `TestSnapshotCallsOnAFullQueueAreRefused`.
