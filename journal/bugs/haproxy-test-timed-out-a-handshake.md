# The HAProxy test failed on a slow handshake

**Found by** CI, on a busy machine.

**Symptom.** One of 6,155 calls ended with `EOF`. Before either gateway had begun to stop, one logged a TLS handshake that its peer had reset.

**Cause.** The test removes the retries of `haproxy.cfg`, but kept its connect timeout of 1 s. That is inferred: pauses of a gateway for 1.3 s gave the same two messages, with HAProxy's state `sC`, and failed 4 of 4 runs.

**Fix and cost.** The test's connect timeout equals its other timeouts. With the same pauses, 4 of 4 runs passed. A refused or closed connection still fails it, but a slow handshake does not. The product and `haproxy.cfg` did not change.

With six copies of the test on four shared cores, 1 of 54 runs failed [for another reason](late-candidate-stalled-shard.md).

**Test.** `TestGatewaysRestartBehindHAProxyWithoutAnError`.
