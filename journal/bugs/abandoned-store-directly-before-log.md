# An abandoned store passed beside a log that had no entry at its checkpoint

**Found by** a review of [the earlier fix](abandoned-store-beside-current-log.md), and by an independent test of the core.

**Symptom.** A replica's `store/` was replaced with one from before an accepted loss, whose checkpoint index was one below the log's first index. The replica led, and returned an abandoned row.

**Cause.** The log does not record the term that precedes its first entry, so a start compared the checkpoint's term with itself.

**Fix.** Each term begins with Raft's empty entry, so an entry with data has the term of its predecessor. If such a first entry is of a later history than the checkpoint, the disk counts as lost. No intact disk meets that condition, and no encoding changed. On real processes the case passed 2 of 2 runs.

An independent test of that fix found the opposite case, in which a second accepted loss had returned to the earlier history. So a first entry of an earlier history than the checkpoint counts too, with or without data.
A crash during a state transfer cannot cause that: its index is above the replica's previous checkpoint, so the log begins at or before it.

**Open.** Two cases remain in the simulated cluster. A certain fix needs the preceding term in the log's encoding.

- The first entry is an empty one. An intact replica at the start of a new history has the same indexes, terms and sizes. The replica keeps the abandoned rows.
- The log is empty after a state transfer. The replica can vote for a lagging peer. Comparing the checkpoint with the saved term and commit index was rejected, because an intact replica that crashes during an installation can meet that condition too.

**Tests.** `TestAbandonedStoreDirectlyBeforeTheLogCountsAsLost`, `TestAbandonedStoreDirectlyBeforeAnEarlierHistoryCountsAsLost`, `TestIntactStoreDirectlyBeforeANewHistoryIsTrusted`, and the mutations `trust-log-after-abandoned-store` and `trust-earlier-history-after-abandoned-store`. `TestAbandonedStoreDirectlyBeforeAnElectionLosesNoCommit` and `TestAbandonedStoreBesideAnEmptyLogElectsNoLaggingPeer` expect the failures.
