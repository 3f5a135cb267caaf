# A store from before an accepted loss passed beside the current log

**Found by** an independent test of the core.

**Symptom.** After `force-rejoin`, two replicas acknowledged five commits. The `store/` of one was then replaced with a copy from before the accepted loss. It voted for the lagging third replica, and all five commits were lost.

**Cause.** The abandoned checkpoint had a higher index than the log. A start took that for a crash after a state transfer, reset the log and trusted the restart marker.

**Fix.** A checkpoint that the log does not contain counts as an older store if its history precedes that of the log's last entry. On real processes the five commits now survive (3 of 3 runs). No encoding changed.

**Cost.** One crash can meet the condition: just after an accepted loss, a state transfer with a checkpoint of the earlier history replaces uncommitted entries of the new one, and the replica crashes before it resets its log. That replica then needs a handshake with both peers. An independent test of the fix showed this on real processes after two accepted losses (5 of 5 runs). The fix stays, because that loses no data. `TestCrashAfterInstallingAnEarlierHistoryLeavesTheDiskTrusted` expects the failure.

**Limit.** A log that begins exactly one index after the abandoned checkpoint has no term to compare with it. That case is [partly fixed](abandoned-store-directly-before-log.md).

**Test.** `TestAbandonedStoreBesideTheCurrentLogCountsAsLost` in `internal/core/replica`, and the mutation `trust-abandoned-store`.
