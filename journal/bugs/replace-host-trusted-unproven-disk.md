# `replace-host` trusted an unproven disk

**Found by** a review of the known bugs.

**Symptom.** By reading: beside a peer that had rebooted on an older copy of its disk, the command lost commits without `--accept-data-loss`.

**Cause.** The check accepted a peer in its handshake unless the peer had evidence of a rollback.

**Fix.** Such a peer needs the flag, which begins a [new history](../accepted-loss.md), unless the other peer leads or has a confirmed exclusion. So a power loss of two machines, of which one is dead, now needs the flag and expires the feeds.

**Test.** `TestReplaceHostNeedsAcceptedLossBesidePeerWithUnprovenDisk` and `TestReplacementThatAcceptsLossBeginsNewHistoryBesideOldDisk`.
