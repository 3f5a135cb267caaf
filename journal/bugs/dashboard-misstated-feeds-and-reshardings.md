# The dashboard misstated feeds, reshardings and slots

**Found by:** the independent test of the web pages in Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restart, a backlog of 6 minutes was 25 s old, and its feed `active`. | A replica dated entries by the time at which it applied them. | A leader also dates the entries of earlier terms by their stored commit time. Later ones keep the monotonic clock, which a coordinator's wrong clock cannot affect. | `TestBacklogAgeSurvivesARestartOfAllReplicas`, `TestDashboardShowsSlowSlotsAndAnOldBacklogInBrowser` |
| A growth showed its new shards as unavailable, and `cluster status` exited with 1. | Every group of the cluster file counted as a member. | The states `joining` and `leaving` follow the logs. | `TestOnlyMembersAreUnavailable`, `TestDashboardFollowsAReshardingInBrowser` |
| A shrink that waited for a feed was "Healthy". | Only the planner read the leader's obstacle. | It is a warning. | `TestDashboardFollowsAReshardingInBrowser` |
| Cold slots were the busiest, and one was listed twice. | One access in 64 was sampled at any rate, and both shards of a migration report a slot. | The first 8,192 accesses of each 5 s are counted exactly. A slot's rates are summed at its owner. | `TestLowSlotLoadsAreExact`, `TestMigratedSlotIsListedOnceAtItsOwner` |
| A dead host without a spare "will be replaced in 5m0s". | The controller looked for a host only after the delay. | It says "add a host" at once. The alert still waits, or each reboot would page. | `TestReportPromisesAReplacementOnlyWithASpare`, `TestDashboardFollowsAReplacementInBrowser` |
| An expired feed had the backlog "none" and "0%". | It retains nothing. | It shows "discarded". | `TestLargeClusterOnAPhoneInBrowser` |
| The agents' stalled backup advised a restart of `backup --follow`. | One text served both writers. | A cluster with agents has its own. | `TestStalledBackupOfAgentsAdvisesNoRestart` |

**Limits.** If the oldest entry is in the row store, a new leader's first status lacks its commit time. Entries from before format 5 have none.
