# A damaged follower served snapshots, watches and backups

**Found by** the independent test of [repairs](../repair.md), before their release.

**Symptom.** While its repair waited for a peer, a follower whose rows the scrub had found wrong returned them to snapshots, watches and backups. A follower with an unreadable block failed a second export, took that for a failure to continue, and discarded its store while a peer was down.

**Cause.** The repair kept such a replica from leading, and assumed that a follower reads only what it needs to continue. Followers also answer the reads of cuts, watches and migrations.

**Fix.** `Replica.MayServeRows` is false at a damaged follower, which refuses all three, so the caller asks another replica. A failure also counts as repeated only if the scrub has not cleared the first meanwhile.

**Cost.** A snapshot that only a damaged follower still has cannot be read.

**Tests.** `TestDamagedReplicaServesRowsOnlyAsALeader`, with the mutation `damaged-follower-serves-rows`, and `TestDamagedReplicaRefusesTheReadsOfACut`.
