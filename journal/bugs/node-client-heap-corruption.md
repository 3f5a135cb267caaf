# The Node.js client corrupted the heap of its process

**Found by** an independent test of the clients and connectors.

**Symptom.** On Node.js 20, a busy service with short timeouts aborted within seconds, with errors of `malloc`.

**Cause.** The continuation of a response runs inside a callback of nghttp2. If it was the last one on a replaced connection, the client destroyed the session there, and Node.js freed the stream that nghttp2 was still processing.

**Fix and cost.** `Connection.close`, the only place that destroys a session, defers that with `setImmediate`. It costs nothing. Three services then ran the original load for 120 s.

**Test.** "close destroys no session in the continuation of a response". It checks the deferral, since the corruption itself depends on timing.
