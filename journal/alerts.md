# What pages the engineer on call

## Problem

The manual had a table of expressions that no Prometheus had ever evaluated. A first user found three kinds of mistake.

| Expression | Mistake | Now |
|---|---|---|
| `sum(rate(refused) + rate(unknown))` | It has no comparison, so it always fires. | A share above 1%, for longer than its window, so that one failover does not page |
| `sum(puckett_serving)` below the shard count | Without a live node the sum has no result, so it is silent. | The shards of `up`, unless one serves. `up` outlasts a node, and has the shard as a label from `/metrics/targets`. |
| `puckett_backup_lag_seconds > 5` | The backup's own process exports it, so it vanishes with that process. | The leaders report the age of the feed's last acknowledgement. It is in the feed's record, or each failover would reset it. |
| None for a revoked token | A denied caller cannot report its calls, so all figures of buyers look healthy. | `puckett_token_denials_total`, from the servers |

The dead nodes of one zone are a ticket, since no buyer is affected. Each alert counts by host or over the cluster, so that 48 shards do not give 48 pages.

## Testing

Each scenario has its own cluster and Prometheus, and the rules keep their real durations. Shortened ones would not show whether `for` outlasts the window of `rate`.
The longest scenario takes 137 s, and all run at once. A scenario fails if any other page fires.

The first run found that Prometheus 2.42 does not apply the default `type: Bearer` in `http_sd_configs`, so discovery got the status 401.
Grafana is in neither Debian nor conda-forge here. Only the dashboard's queries are tested.

## Full disks

With all disks full, `cluster status` exited with 0, and callers heard `overloaded`. A replica whose log is stalled still answers heartbeats, so its leader kept its quorum, and
its queue grew as under overload.

| Option | Assessment |
|---|---|
| Change only `cluster status` | Callers and `puckett_serving` would still be wrong. |
| The client asks all replicas | It probes them only while the leader is silent, and a leader that refuses is not. |
| The leader steps down after any long stall of two logs | A shared disk that stalls for a second would then cost an election, in which every replica needs that disk. |
| **The leader steps down if full disks leave no quorum** | Chosen. Status, alerts and other shards already handle a shard without a leader. A full replica answers a probe with `disk_full`, and the client passes that on. |

A replica counts as full only once its log or its write buffers wait. Otherwise a group whose checkpoints fail would elect and depose leaders while its log still has room.

On a real file system that was full, an idle cluster still committed 25 values of 100 KB into its allocated log files. So the status also looks at the free space. After the space was freed, the first commit took 0.13 s.

A coordinator on a healthy shard learns the cause from the answers to its pings. At 20,000 purchases a second on 4 shards, with all disks full for 6 s, all 120,076 refusals were `disk_full`.
