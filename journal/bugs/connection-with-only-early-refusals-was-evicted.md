# A connection that waited only for early refusals was evicted

**Found by** the independent test of early refusals, from the code. It was reproduced only in a unit test.

**Symptom.** At the connection limit, a new connection replaced one whose refusals were still delayed, so those calls had no result.

**Cause.** The grace period followed only the state of `net/http`, which does not know early streams. It was 100 ms, and a refusal waits for up to 2 s.

**Fix.** Early streams count as requests in progress.

**Test.** `TestConnectionWithOnlyEarlyStreamsIsNotEvicted`.
