# Any local user could block the connections to a TLS cluster

**Found by:** independent test of the operator's tools.

**Symptom.** A user without credentials listened on the abstract Unix sockets of remote nodes, and every command on that machine failed.

**Cause.** A dialer tried the Unix socket first, and waited for its handshake whoever had bound the name.

**Fix.** It checks `SO_PEERCRED`, and uses TCP unless the listener has its own user ID. Cost: a client that runs as another user than the local nodes connects through TCP.

**Test.** `TestSocketOfAnotherUserGetsNoHandshake`, which needs root.
