# Clients did not reach the one healthy server

**Found by** an independent test of the clients and connectors.

**Symptom.** Behind a load balancer, without a route to the nodes, a reconnection took a second for each node. With two cut-off gateways and a more distant healthy one, the clients alternated between the first two.

**Cause.** A search excluded only the current server, and dialed it last. Any other server that answers handshakes quickly won, and a proxy waited for the timeouts of all nodes.

**Fix and cost.** A client remembers the servers that it has used, and dials the others first; returning to one begins a new round. No seed waits for more than one group of nodes, which takes 3 s. Once a handshake has timed out, a lost proxy is dialed at once. A failover late in a round can take 3 s longer if all unused servers are silent, and can select a leader.

**Rejected.** Failures that expire after some time let a client with rare calls alternate again.

**Test.** "a commit reaches the only healthy gateway, although it answers handshakes last" and "a proxy is dialed again before most of the silent nodes", in both clients.
