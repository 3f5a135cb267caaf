# A blocked program loses its watch at a healthy gateway

**Found by** the independent test of the Node.js and Python clients. It is open.

**Symptom.** With a timeout of 2 s and an event loop or process that is blocked for 4 s, 11 of 12 watches raised `UnavailableError`.

**Cause.** The deadline is checked before the buffered heartbeats are read.

**What a fix needs.** One read of the transport between an expired deadline and the error.

**Test.** `TestKnownIssueBlockedProgramLosesItsWatch` is expected to fail.
