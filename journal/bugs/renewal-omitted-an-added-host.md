# A renewal in an outdated copy omitted an added host

**Found by** the independent test of the operator's tools.

**Symptom.** One copy of the cluster directory added a host, and another renewed the certificate. HTTPS and gRPC clients then refused that host, and `cluster status` had no warning.

**Cause.** `certificate renew` named only the hosts of its own file.

**Fix.** It names the hosts of the placement that the nodes report, as `replace-host` and `add-hosts` do. If no node answers, the file is all that it knows.

A renewal directly after `add-hosts` still omitted the host. It asks one node of each host, and a node of an idle shard learns of another shard's move only from its cluster directory, once a second. A node's answer now includes the moves in that directory, where the source saves its own before it exits.
Asking every node was rejected: it costs a request for each, and misses a shard whose three replicas have all moved. A node of the previous release can still answer a second late.

**Test.** `TestRenewalInAnOutdatedCopyNamesAnAddedHost`, `TestPlacementHasAMoveThatAnotherNodeOfTheHostHasSaved`.
