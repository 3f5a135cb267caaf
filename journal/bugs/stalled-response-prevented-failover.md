# A response that stopped kept its call from failing over

**Found by:** the independent test of the clients.

**Symptom.** If a link failed within a response, a Node.js or Python read or subscription waited for its whole timeout beside a healthy gateway.

**Cause.** After the headers, nothing checked that bytes still arrived.

**Fix.** Node.js records the time of each byte, and Python uses the keepalive of gRPC. Both now continue after 3.4 s of a timeout of 10 s. Cost: Python closes a connection that has been silent for a third of the client's timeout, even under a call with a longer one, which then retries. See [the design](../client-silence.md).

**Test.** `TestStalledResponseIsRequestedAgain`.
