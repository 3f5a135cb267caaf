# The clients' handshake waited behind commits

**Found by** an independent test of the clients.

**Symptom.** Under overload `ListNodes` took up to 12 s, while the Node.js and Python handshakes time out after 3 s.

**Cause.** It shared the call queue and the memory pool of commits.

**Fix and cost.** It has its own queue, and shares the memory of outcome queries. With six nodes on one core and 7,000 or 16,000 concurrent commits, 6 and 55 of 60 calls failed before. Now none does, and the slowest take 0.1 s and 1.6 s (one run each).

**Test.** `TestListNodesSkipsTheQueuesAndMemoryOfCommits`.
