# A GOAWAY could end the process of a Node.js client

**Found by** the client's own tests, once the destruction of sessions was [deferred](node-client-heap-corruption.md).

**Symptom.** An uncaught "received GOAWAY without any open streams". The deferral looked like the cause, but a call directly after the GOAWAY of a draining server raises it without any close.

**Cause.** connect-node destroys an idle session with an error when it receives GOAWAY, and Node.js emits that error later. A request or an abort in between makes the library leave the session and remove its only error listener.

**Fix and cost.** The client adds a permanent listener to each session. Requests still get their own errors. It costs one lookup in a `WeakSet` for each unary request.

**Test.** "a call directly after the GOAWAY of an idle connection raises no uncaught exception".
