# A renewal in an outdated copy omitted an added host

**Found by** the independent test of the operator's tools.

**Symptom.** One copy of the cluster directory added a host, and another renewed the certificate. HTTPS and gRPC clients then refused that host, and `cluster status` had no warning.

**Cause.** `certificate renew` named only the hosts of its own file.

**Fix.** It names the hosts of the placement that the nodes report, as `replace-host` and `add-hosts` do. If no node answers, the file is all that it knows.

**Open.** A renewal directly after `add-hosts` once omitted the host, so the test now repeats it. *Inferred:* the one node of each host that it asks had not learned of the move yet.

**Test.** `TestRenewalInAnOutdatedCopyNamesAnAddedHost`.
