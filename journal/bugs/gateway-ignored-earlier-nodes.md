# A gateway did not report that earlier nodes list no revocations

**Found by:** the independent test of the fixes of roles. It was never released.

**Symptom.** Before the nodes' upgrade, a new gateway with its own `tokens.json` accepted a revoked token without a warning, and `token revoke` said that gateways follow the nodes.

**Cause.** An earlier node, which has no `revoked_names`, answered like a node without revocations.

**Fix.** A node always sends the field. Its absence is a failed attempt for the gateway, and makes `token revoke` ask for a copy of `tokens.json`.

**Cost.** A gateway sets `puckett_credentials_reload_failed` while all nodes that it asks run the earlier build, so upgrade nodes first.

**Tests.** `TestGatewayReportsNodesThatListNoRevocations`, `TestRevocationAsksForACopyIfNodesListNoRevocations`.
