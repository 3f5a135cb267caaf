# A connection without a request delayed a stop by 5 s

**Found by** following a report that a stopping node often spends 5 s on HTTP calls.

**Symptom.** With one open connection that had sent nothing, a node logged that "finish HTTP calls" had timed out, and stopped after 5.7 s. Browsers and connection pools open such connections.

**Cause.** `http.Server.Shutdown` counts a connection in `StateNew` as active for 5 s, although it would not serve its request.

**Fix.** The server closes those connections 250 ms after the shutdown begins. The same node stops in 0.5 s.

**Test.** `TestShutdownDoesNotWaitForAConnectionWithoutARequest`.
