# Behind HAProxy, an unread stream blocked its client's calls

**Found by:** the independent test of the clients.

**Symptom.** A consumer with a backlog could not acknowledge, and commits beside a slow watch stalled.

**Cause.** HAProxy stops reading a connection to a gateway while the buffer of one of its streams is full.

**Fix.** The four stream methods use a backend with `max-reuse 0`. On all calls, that would cost a TLS handshake each. Cost: each stream takes one of a gateway's 16,384 connections.

**Test.** `TestStreamsBehindHAProxy`.
