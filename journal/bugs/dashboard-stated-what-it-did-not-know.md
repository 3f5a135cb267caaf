# The dashboard stated what it did not know

**Found by** an independent test of the dashboard in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The waiting move of a killed node counted as done. | Only answering sources were listed, and the rest of the plan counted as done. | The move stays in the step `unknown`, from the node's last status or the cluster file. While another node is down, the count says "at most". | `TestDashboardKeepsTheMoveOfADeadNodeInBrowser`, `TestWaitingMoveOfADeadNodeIsNotDone` |
| "Committed /s" included expiries of holds. | The coordinator counted its internal transactions. | It counts only those of clients, also in the metrics. | `TestExpiriesAreNotCountedAsCommits` |
| With a shard down, it advised to restart a working backup or delete its feed. | The advice ignored the shards. | The warning names the outage. | `TestBackupIsNotBlamedForAnUnavailableShard` |
| With no shard serving, the feeds were "None". | An empty list meant both none and unknown. | Each empty table says which shards or nodes it covers. | `TestOutageAndOverdueHoldInBrowser` |
| A feed that was never read showed as acknowledged. | Its start sets the time of the acknowledgement. | It shows "nothing yet" until its checkpoint advances. | `TestDashboardShowsWarningsInBrowser` |
| An ID with a space or an accent lost the warning of a restored cluster, and was not called aborted. | The hint about unusual characters replaced the outcome. | The hint follows the outcome. | `TestLookupOfUnusualIDsInARestoredClusterInBrowser` |
| A link to an ID with a line break answered for another ID. | An input element drops line breaks, and the lookup ignored invisible characters. | The ID of a link is looked up exactly. | The same |
| A hold's answer was not dimmed on a stale page, and an overdue hold "is returned" in the past. | The answer is outside the dimmed element, and its text ignored the time. | It is dimmed, and says "overdue", by the browser's clock. | `TestOutageAndOverdueHoldInBrowser` |

**Cost.** `puckett_transactions_committed_total` is lower by the number of expiries, which have their own metric.
