# Paging alerts were missing or false

**Found by:** the independent test of verdicts and alerts.

| Symptom | Cause | Fix |
|---|---|---|
| All sales failed at a cut-off gateway without an alert. The death of all gateways was only a ticket. | Failures were reported over the path that had failed. | Each scrape of a gateway runs its readiness check. `PuckettGatewaysFail` pages if no gateway is ready, or if an unready one gets calls. |
| A shrink paged for the removed shard. | Its targets outlast it in Prometheus. | The rules compare each shard's index with the member count of shard 0's leader. |
| A dead host never paged during a pause or maintenance. | Any running controller suppressed `PuckettReplicasStayDown`. | Only a replacement restarts its 15 minutes. |

Rejected: the gateway's share of `refused` calls, which would count the conflicts that an SDK retries; and the difference between
members and leaders, in which a removed shard that still serves hides a failed member.

**Cost.** One empty scan for each shard (at least 16) in each scrape of a gateway. A maintenance or a `replace_after` above 15 minutes pages.

**Test.** The last three cases of `deploy/alerts_test.yml`. Its case of a dead node beside a running controller expected no page at 29 minutes, which was the bug, and now expects one.
