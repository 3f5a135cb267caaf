# Unread HTTP/2 responses exhausted a node's memory

**Found by** an independent test of overload.

**Symptom.** A caller without a token opened HTTP/2 connections with a flow-control window of 0, and sent 1,000 requests for `/healthz` on each. Each connection cost 11 MiB until the node ran out of memory.

**Cause.** Only admitted API calls were in a memory pool. Probes, pages and errors were in none. And Go's server writes a small response after its handler has returned, when even an API call had left its pool.

**Fix.** Every HTTP/2 request passes through `serveWatched`, which flushes the response before the handler returns. A request that the API has not admitted reserves memory in one of two further pools, for callers with and without a token.
A full pool ends stalled responses, and otherwise resets the new request. It closes the connection of a caller without a token, since resets can also accumulate behind a full socket.
One request of each connection is free, as with HTTP/1, so a full pool excludes no probe.

**Cost.** An HTTP/2 response that is not gRPC has one more frame, and no `Content-Length` unless its handler sets one. Above about 4,000 refusals that wait for their clients at once, a call is reset instead of refused, so a commit is unknown.
160 such connections now leave the node at 118 MiB.

**Rejected.** A write timeout bounds the duration but not the memory: the rate of requests is the caller's. The end of a request's context cannot release a reservation, because Go cancels it before the last write.

**Test.** `TestUnreadHTTP2ResponsesAreBounded`.
