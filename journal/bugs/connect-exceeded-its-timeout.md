# `connect` of the Node.js client exceeded its timeout

**Found by** an independent test of [the retry of overloaded handshakes](connect-did-not-retry-overload.md).

**Symptom.** With a timeout of 2 s, `connect` returned after 4.4 s if a retried handshake hung.

**Cause.** Only the delay before a retry was compared with the deadline. Python already limited the dial too.

**Fix.** A retry waits only until the deadline, and a failed `connect` closes its connections.
The first dial keeps the handshake's own timeout of 3 s, because a released program may set a `timeoutMs` for its calls that is too short for a new connection.

**Test.** "connect fails at its deadline during a retried handshake" in `retries.test.ts`.
