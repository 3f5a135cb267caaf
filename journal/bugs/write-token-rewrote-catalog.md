# A write token could rewrite the catalog

**Found by:** the independent test of agents.

**Symptom.** An ordinary `Commit` with the write token, sent to a node of the catalog, replaced the row `catalog`. The new document added an admin token and an invitation, which yields the node key. A read token read the digests that the agents withhold.

**Cause.** The catalog's nodes share the credentials directory of the data's nodes, and accepted its tokens with their usual roles. All checks of a change are in the agent.

**Fix.** A node whose cluster file has `credentials_cluster_id`, as only that of a catalog does, refuses tokens on both ports, [except for three paths](admin-token-could-not-restart.md). The admin token is refused too, because it must not obtain the node key. Agents already used that key, and commands in the catalog's directory now do. No file or message changes.

**Cost.** A catalog node's dashboard needs the node key. A node of an earlier build accepts tokens until it restarts.

**Test.** `TestCatalogNodesAcceptOnlyTheNodeKey`.
