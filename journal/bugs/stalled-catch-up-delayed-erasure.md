# A follower that did not catch up delayed the erasure on its leader

**Found by:** review of the erasure code; reproduced on real processes.

**Symptom.** With `erasure_time=42s`, a follower's disk became full, or its syncs blocked, during a state transfer. A deleted value was still in the leader's log after 90 s, and with the full disk in a table too.

**Cause.** Any acknowledgement kept a transfer and its tables open. The age limit of the log was suspended throughout, and also while transfers timed out and restarted.

**Fix.** Only the entries that a follower needs are exempt from the age limit, and only while it makes progress. After a third of `erasure_time` without any, and at least 13 s, the leader aborts the transfer, and the next one reads a newer checkpoint. The value left the leader after 24 s in both cases, and the follower was ready within a second of its disk's recovery. 1,000 simulator runs of a build with ages of 1 to 401 ms and a timeout of 2 s passed.

**Cost.** Such a transfer restarts from its beginning, which caused [a regression](slow-installation-repeated-state-transfers.md). Nothing changes without `erasure_time`.

**Open.** A transfer that progresses must keep the leader's tables and log, or one that outlasts `erasure_time` would never end. A replica without a leader receives the same messages whether or not a row has been deleted, and must keep the row. It also keeps a value whose deletion it has received shortly before: that was in its log after 30 s with `erasure_time=6s`, and gone 6 s after its peers returned. The segment with the value also has the last entries, which an election needs. Copying those to a new segment would narrow the case. It was not built, because it rewrites what may be the only copy of a commit.

**Tests.** `TestStalledStateTransferRetainsNoOldEntries`, and the mutation `stalled-state-transfer-continues`. `TestDeletedDataLeavesTheFilesOfAReplicaWithoutALeader` expects the failure until the partition ends.
