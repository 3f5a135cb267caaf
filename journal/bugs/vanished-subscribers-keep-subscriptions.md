# Subscribers on a lost host kept a server's subscriptions

**Found by** an independent stress test.

**Symptom.** After the host of 16 `Subscribe` streams vanished, the server refused every feed read as overloaded for 939 s.

**Cause.** The only check was a write deadline, which does not expire while small batches fit in the socket's buffer. TCP sends no keepalives while data is unacknowledged.

**Fix.** On Linux, every connection of the HTTP port has a `TCP_USER_TIMEOUT` of one minute, the timeout of a subscriber. A stream writes every second, so it ends about a minute after its host.

**Limit.** A paused subscriber, or one behind a proxy that acknowledges and discards, looks alive to TCP until the buffers are full. HTTP/2 pings were left out, because they would close the connections of clients that read only during a call.
Such a stream [yields its subscription](paused-subscribers-excluded-consumers.md).

**Cost.** An HTTP connection does not survive a network outage of more than a minute with unacknowledged output.

**Test.** `TestAcceptedConnectionHasUserTimeout`. It checks the socket option, because the loss itself needs a network namespace and a minute.
