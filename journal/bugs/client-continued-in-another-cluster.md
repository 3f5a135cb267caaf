# Node.js and Python clients continued in an unrelated cluster

**Found by** an independent test of the clients and connectors.

**Symptom.** After another cluster had started on the same ports, `resolveOutcome` called a committed order `aborted`, and the next commit changed the other cluster.

**Cause.** Only the handshake checked the cluster ID, and both gRPC libraries reconnect without it.

**Fix and cost.** Each request names its cluster in the header `Puckett-Cluster-Id`, and a server of another cluster refuses it before reading the body. The client treats that as a lost connection without an effect. The header is optional, so earlier clients work, unprotected. It costs one header for each unary call or stream.

**Rejected.** Dropping the connection after a failed refresh leaves a window of a second, and clients of gateways do not refresh. Disabling reconnection does not help behind an HTTP proxy, which keeps the client's connection while its backends change.

**Test.** `TestRequestForAnotherClusterHasNoEffect`, and "no request reaches another cluster at the same address" in both clients.
