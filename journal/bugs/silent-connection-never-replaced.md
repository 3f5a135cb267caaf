# A silent connection was never replaced

**Found by** an independent stress test, with a TCP proxy that stopped forwarding its established connections and accepted new ones.

**Symptom.** A gateway's commits were refused, and three running replicas elected no leader, for as long as the test ran.

**Cause.** Only `TCP_USER_TIMEOUT` detected a dead connection, and the proxy's kernel still acknowledged every byte. Unix sockets had no timeout. A dial starts only without a connection.

**Fix.** A node or relay answers any input with some output within a second, if necessary an empty receipt frame. A client, node or relay that has written and then reads nothing for five checks,
a second apart, closes the connection, and its next frame dials again. The code is in the endpoint that all three share (`internal/net/transport/liveness.go`).

A ping was rejected: it queues behind up to 32 MiB of output, so a slow path would time out. With receipts, any byte in either direction is progress. Checks are counted instead of time, so a process that was paused does not blame its peers.

**Cost.** A new frame flag in protocol version 5, and at most one frame of 32 bytes a second on a connection with one-way traffic. Idle connections have [their own check](idle-silent-connections.md). A peer whose loop is paused for more than 5 s now loses its connections.
Behind the proxy, the gateway committed again after 6.5 s and the replicas after 5.6 s.

**Tests.** `TestConnectionThroughDiscardingProxyIsReplaced`, `TestSilentNodeAndRelayAreDisconnected` and `TestReceiptsKeepOneWayConnectionsOpen`. The simulator does not run the transport.
