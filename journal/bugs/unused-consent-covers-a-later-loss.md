# An unused consent covered a later loss

**Found by** the independent test of repairs and replacements.

**Symptom.** `replace-host --accept-data-loss` runs while a peer restarts. That peer returns, and a purchase commits. Before the replacement first starts, one disk is emptied and the other is restored from an earlier copy. The shard serves without the purchase, and asks nobody.

**Cause.** The consent stays in the cluster file until its instance joins, and only an election that one of the disks remembered ended it. [The consent beside a stale leader](stale-leader-hid-the-need-for-consent.md) lengthens the time in which it is recorded by two election timeouts.

**Fix.** Until the replacement joins, each commit is on both of its peers. So a later commit can be lost only if all three replicas lack data, and in that state the consent of an instance that has never joined does not count. A peer that is still catching up lacks data too.
Two such instances do count, because nothing can have been committed since the later consent. The first version lacked that exception, and failed the scenario that restores one old copy beside two replacements.
The rule uses only fields that the handshake already has, so it is the same with and without agents.

These options were rejected by reasoning. The first guess was that the fix needs evidence of the later service, but the peers can serve without an election, a restart or a new cluster file.

| Option | Why not |
|---|---|
| Report the term of the machine record | It misses service in the earlier recovery epoch. |
| The command tells the peers the epoch, or a leader withdraws the consent | Neither may reach the other, and each host has its own cluster file. |
| Compare the time of the record's last write with the epoch | It needs clocks, and an epoch has only minutes. |
| Require a consent for each lost replica | A replacement beside one emptied disk would need `force-rejoin` too. |

**Cost.** One replacement beside two lost or outdated disks needs `force-rejoin` after `replace-host --accept-data-loss`, as `cluster status` says. One case of `TestAcceptedLossOfAReplacementCoversNoLaterLoss` expected service there, and now expects that wait. Nothing can tell it from the bug.
A peer whose [rollback leaves no evidence](machine-rollback-goes-unnoticed.md) counts as complete, and a machine that has lost its records counts as never joined unless a peer remembers it.
The old rule still applies while any of the three replicas runs the previous release.

**Tests.** `TestAcceptedLossOfAnUnstartedReplacementCoversNoLaterCommit`, `TestAcceptedLossOfTwoReplacementsCoversAnOutdatedDisk` and `TestAcceptedLossOfAnUnstartedReplacementCoversNoLossDuringACatchUp` in `internal/core/replica`, and the mutations `unused-consent-covers-both-peers` and `catch-up-keeps-unused-consent`.
