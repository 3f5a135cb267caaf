# HTTP/2 calls that crossed a GOAWAY failed

**Found by** a review of the commit log: 387e104 made a test repeat such calls.

**Symptom.** 64 `node:http2` callers without retries used two gateways behind HAProxy in TCP mode, which checked `/readyz`. In 14 restarts, 167 calls that had been sent ended with `REFUSED_STREAM`. A Go stream failed likewise at the 768th of its connection.

**Cause.** net/http sends one `GOAWAY`, with the last stream that it has received, and discards later streams.

**Fix.** The server first inserts the `GOAWAY` with the highest stream ID of RFC 9113, section 6.8, and keeps accepting calls. In a drain, that of net/http follows after 250 ms without a call. At 768 streams it is not needed. No sent call failed in 18 restarts.

The frame must be inserted above TLS, where net/http accepts no wrapper. So a second `http.Server` serves the decrypted connection as unencrypted HTTP/2. The server of x/net accepts a wrapper, but is deprecated.

**Limits.** `node:http2` fails a call whose headers it has not sent when any `GOAWAY` arrives: 33 calls before the fix, and 41 after it. No server can prevent that. A call that arrives after the final `GOAWAY` is still discarded.

**Cost.** A server with an HTTP/2 connection drains for at least 250 ms. Each write takes one more mutex.

**Tests.** `TestDrainAnswersACallThatCrossesItsGoAway`, `TestGoAwayIsInsertedAtTheNextFrameBoundary`. `TestGatewayServesThousandsOfStreams` repeats no call.
