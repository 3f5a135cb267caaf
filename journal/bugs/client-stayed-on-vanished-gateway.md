# Commits stayed on a gateway that had vanished

**Found by** an independent test of the clients and connectors.

**Symptom.** After a gateway had drained and its address dropped packets, each commit of a Node.js client ended `refused` for 133 s, beside a healthy gateway.

**Cause.** A stream counted silence only while it had unanswered requests, and the library takes none before it has connected. Python had the same gap if its first message was empty.

**Fix and cost.** In Node.js, a stream is silent from its creation until the library asks for a batch. Python sends no empty message. The first commit then moved after 3.4 s, a third of its timeout.

**Rejected.** Counting every queued request as silence would drop a healthy connection whenever the caller blocks the event loop.

**Test.** "a stream that never connects loses its connection", in both clients.
