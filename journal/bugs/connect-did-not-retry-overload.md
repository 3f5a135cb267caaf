# `connect` did not retry an overloaded handshake

**Found by** an independent test of the clients, with [outcome queries that excluded handshakes](outcome-queries-excluded-handshakes.md).

**Symptom.** In Node.js and Python, `connect` with a timeout of 30 s failed after about 100 ms as `unreachable`, without a retry delay.

**Cause.** It dialed once, and the pool discarded the retry delay of each failed handshake. A call that had to reconnect lost that delay too.

**Fix.** If no handshake succeeds and one has a retry delay, the refusal is `overloaded`, with the longest delay. `connect` retries only that refusal, with the backoff and deadline of any call, so a dead seed still fails after one dial.
Against servers of d240d7d, which still refuse these handshakes, 0 of 12 Node.js connections fail instead of 9.

**Test.** "connect retries an overloaded handshake" and "connect fails ... after one handshake", in `retries.test.ts` and `test_retries.py`.
