# A revoked token kept working at gateways and agents

**Found by:** the independent tests of agents, and of a ticketing backend.

| Symptom after `token revoke` had exited with 0 | Cause |
|---|---|
| A gateway accepted the token if it got `catalog.json` after its start, had that of a destroyed cluster, ran in a copy of a host's directory, or lacked the new `tokens.json` in a cluster without agents. | It knew only its own files, and looked for `catalog.json` once. A failure to follow the agents was one line in its log. |
| An agent with a full disk accepted a revoked admin token, which then added another one. | The agent authenticated from `tokens.json`, which it could not write. It stored a change without checking the caller against the document that it had just read. `revoke` asked only the data's nodes. |
| A restored cluster accepted the token, and refused tokens that had been added. | Only `revoke` wrote `tokens.json` in an operator's directory, from which a restore gets its tokens. |

**Fix.**

- A node's `/admin/credentials` lists the revoked names. A gateway reads them twice a second from three nodes in different zones, and before it serves, and applies them in memory. So a revocation needs no file at the gateway, and no agent. `revoke` waits for two such periods after the nodes have confirmed.
- A gateway reads `catalog.json` whenever it follows no agent, and compares its cluster ID. It adds tokens in a copy of a host's directory too.
- A gateway that cannot follow the nodes or the agents keeps serving, warns, and sets `puckett_credentials_reload_failed`, on which an alert fires. Nodes that do not answer at all are no such failure: at first, a dead cluster raised this alert too.
- An agent applies a document's revocations in memory before it writes a file, and checks the caller of a read or a change against the document itself. `revoke` exits with 1 until every agent has stored the revocation.
- Every command that reads the catalog saves its tokens in an operator's directory, as it does with `cluster.yaml`.

A registry of gateways, which `revoke` would ask, was rejected: a gateway that is cut off is the only one that matters, and cannot be told from one that has exited.

**Cost.** Six small requests a second for each gateway, which must reach the nodes' HTTP ports. A gateway starts up to 2 s later beside a node that hangs. `revoke` takes 1 s longer, and exits with 1 while any host's agent is down. A gateway of an earlier build follows only its files.

**Tests.** `TestGatewayRefusesRevokedTokensWhateverItsFiles`, `TestGatewayReportsThatItCannotFollowTheRevocations`, `TestAgentThatCannotStoreARevocationRefusesTheToken` and `TestOperatorDirectoryHasTheTokensOfTheCatalog`.
