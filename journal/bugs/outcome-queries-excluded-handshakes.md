# Outcome queries excluded the handshakes of new clients

**Found by** an independent test of the clients: 5,000 concurrent `ResolveOutcome` calls at a node with one core.

**Symptom.** 7 or 8 of 12 calls of `Client.connect` failed at once as `unreachable`.

**Cause.** `ListNodes` had its own queue, but shared the memory of the queued outcome queries, which holds 2,048 calls.

**Fix and cost.** It has another 16 MiB.

**Test.** `TestListNodesSkipsTheQueuesAndMemoryOfCommits` now fills the memory of the outcome queries too.
