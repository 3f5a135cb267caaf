# An idle connection that has become silent is found only when it is used

**Found by** an independent test of the transport's timeouts. **Open.**

**Symptom.** A proxy discarded its established connections, and a leader was killed 15 s later. A commit through a gateway was `unknown` or refused for 11.4 to 11.8 s, instead of 0.3 s.

**Cause.** The [check for silence](silent-connection-never-replaced.md) times only a connection that was written to, so each hop of a failover finds its own after 5 to 6 s.

**Fix.** None yet. A periodic frame that demands a receipt would find them, at a cost for each idle connection that has not been measured.

**Test.** `TestIdleConnectionThroughDiscardingProxyIsClosed`, which is expected to fail.
