# A spare without the active format received a dead host's replicas

**Found by:** the independent test of the upgrade.

**Symptom.** The agent of one spare was down during `upgrade` and `finalize`. After its return it received the replicas of a dead host, whose nodes exited at each start. Every shard kept two replicas, although a second spare had the build.

**Cause.** The predicate for "this host can receive a replica" ignored the host's builds.

**Fix.** It excludes a host whose nodes would start with a build that lacks the active format. A replacement that has already selected such a host selects another. A host that has not described its builds is not excluded, because a full disk for binaries must not prevent a replacement.

The first fix read the active format only from the catalog, which lacks it in a new cluster and in one that was finalized before `adopt`. Its independent test found that. The nodes' format now counts too.

**Test.** `TestSpareWithoutTheActiveFormatReceivesNoReplica`.
