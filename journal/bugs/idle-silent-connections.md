# An idle connection that had become silent was found only when it was used

**Found by** an independent test of the transport's timeouts.

**Symptom.** A proxy discarded its established connections, and a leader was killed 15 s later. A commit through a gateway was `unknown` or refused for 11.4 to 11.8 s, instead of 0.3 s.

**Cause.** The [check for silence](silent-connection-never-replaced.md) timed only a connection that was written to, so each hop of a failover found its own after 5 to 6 s.

**Fix.** After 2 to 3 s without traffic, a client, node or relay sends an empty frame that requests a receipt. All silent connections are therefore closed in parallel, at most 8 s after their last input.
The frame does not count as a client's activity, so an idle client can still be evicted at the connection limit.

**Rejected.** Unrequested receipts would halve the frames, but a client whose own output is discarded would keep receiving them, and never reconnect.

**Cost.** A frame flag in protocol version 5. An idle connection carries two frames of 32 bytes every 3 to 4 s, and an idle client wakes once a second.

**Tests.** `TestIdleConnectionThroughDiscardingProxyIsClosed` and `TestIdleRelayConnectionThroughDiscardingProxyIsClosed`. The mutations `skip-idle-probe`, `omit-receipts` and `keep-silent-connection`.
