# An abandoned store passed beside a log of format 4

**Found by** the independent test of storage and upgrades.

**Symptom.** A store from before an accepted loss was restored beside the current log, and the cluster was upgraded. The replica led, and served the abandoned rows without a later commit.

**Cause.** Formats 1 to 4 do not record the position that a log follows. The start accepted any checkpoint of an earlier recovery epoch directly before an election, and any checkpoint beside an empty log.

**Fix.** Both now count as a lost store, and the leader compares the checkpoint with its log after the handshake. An intact replica looks the same between its copy after an accepted loss and its next checkpoint,
and two of them can be in that state. So the first case is no evidence against the log, whose last position bounds the loss even after a reboot. The shard then starts without an operator.

**Cost.** Such an intact replica needs a handshake, and receives its log again.

**Tests.** `TestAbandonedStoreDirectlyBeforeAnElectionLosesNoCommit` and `TestAbandonedStoreBesideAnEmptyLogElectsNoLaggingPeer` in both formats, `TestIntactStoresOfFormat4DirectlyBeforeANewRecoveryEpochNeedNoOperator`, and the mutation `earlier-format-trusts-any-store`.
