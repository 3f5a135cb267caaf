# Polls of a silent peer exhausted a node's descriptors

**Found by** the independent test of external dependencies.

**Symptom.** With TLS, a paused zone and an open dashboard, a healthy node gained a socket for each poll of each silent node. After 50 s it accepted no connection. The controller's polls of agents leaked likewise.

**Cause.** `net/http` detaches a dial and its TLS handshake from the request's context, and both transports relied on that context's deadline.

**Fix.** `admin.NewHTTPClient` ends both 1 s after their request. The monitor and the agents' client use it. A fixed dial timeout would either override the deadlines of callers, or leave several sockets for each peer.

**Test.** `TestHandshakeWithSilentPeerEndsAfterItsRequest`.
