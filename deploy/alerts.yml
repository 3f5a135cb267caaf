# Prometheus rules for the jobs of prometheus.yml. The severity "page" means that buyers are affected, that
# a backup or feed has stopped, or that a missing replica is not being restored. A "ticket" can wait for working hours.
groups:
  - name: puckett-pages
    rules:
      # The series "up" outlasts a node. histogram_quantile converts its label to a number.
      - record: puckett:shard_index
        expr: >-
          histogram_quantile(1,
          label_replace(group by (shard) (up{job="puckett"}), "le", "$1", "shard", "(.+)")
          or label_replace(group by (shard) (up{job="puckett"}), "le", "+Inf", "", ""))
      # Targets exist before a growth admits their shard, and after a shrink removes it. Without a leader of shard 0, all count.
      - record: puckett:member_shard_index
        expr: puckett:shard_index unless puckett:shard_index >= scalar(max(puckett_shards{shard="0"} and puckett_serving == 1))

      - alert: PuckettShardsWithoutLeader
        expr: count(puckett:member_shard_index unless on (shard) puckett_serving == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no leader that Prometheus can reach"
          action: Run 'puckett cluster status'. If all shards serve, check the token and the network of Prometheus.

      - alert: PuckettShardAwaitsOperator
        expr: max by (shard) (puckett_awaiting_operator) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Two replicas of shard {{ $labels.shard }} have lost data, so it waits for an operator"
          action: Restore a current data directory or a backup, or accept the loss with 'puckett cluster force-rejoin'.

      - alert: PuckettLossAccepted
        # The second condition covers a loss on a node whose clock was behind.
        expr: >-
          max by (shard) (puckett_accepted_loss_timestamp_seconds) > time() - 3600 > 0
          or max by (shard) (puckett_accepted_loss_timestamp_seconds) > max by (shard) (puckett_accepted_loss_timestamp_seconds offset 1h)
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has continued without commits that it may have confirmed"
          action: Reconcile recent orders with your own records, and create every feed again.

      - alert: PuckettNotMonitored
        expr: absent(up{job="puckett"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Prometheus has no list of nodes, so no other alert can fire
          action: Check the server of /metrics/targets, and the token of Prometheus.

      - alert: PuckettBuyersRefused
        expr: >-
          sum(rate(puckett_client_transactions_refused_total[30s]) + rate(puckett_client_transactions_unknown_total[30s]))
          / sum(rate(puckett_client_transaction_duration_seconds_count[30s])) > 0.01
        # This outlasts the window, so one failover does not page.
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the transactions are refused or end unknown"
          action: Run 'puckett cluster status' to find the failing shards.

      - alert: PuckettGatewaysFail
        # A gateway that reaches no node cannot report its callers' failures for PuckettBuyersRefused. This fires if such a
        # gateway still gets calls, or if no other is left. A gateway of the previous release lacks puckett_gateway_ready.
        expr: >-
          (count(up{job="puckett-gateway"}) unless on () (up{job="puckett-gateway"} == 1 unless puckett_gateway_ready == 0)
          or count(puckett_gateway_ready == 0 and on (instance)
          (rate(puckett_api_call_duration_seconds_count[30s]) > 0 or rate(puckett_api_batched_requests_total[30s]) > 0)))
          and on () puckett_serving == 1
        # This outlasts the window, so a gateway that its load balancer has removed does not page.
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "Buyers depend on {{ $value }} gateways that are down or cannot reach the shards"
          action: Start them, or read their /readyz with a token. Check their network and credentials.

      - alert: PuckettBuyersWait
        expr: histogram_quantile(0.99, sum by (le) (rate(puckett_client_transaction_duration_seconds_bucket[30s]))) > 0.25
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Transactions take {{ $value | humanizeDuration }} at p99"
          action: Look at the stages of a commit, and at the hosts' CPU time and sync latency.

      - alert: PuckettTokenDenied
        expr: sum(rate(puckett_token_denials_total[30s])) > 0
        # This outlasts the window, so one mistyped token does not page.
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} callers a second have a revoked or unknown token, or too low a role"
          action: Compare 'puckett cluster token list' with the tokens of the services. Their calls appear in no other figure.

      - alert: PuckettRowsInDoubt
        expr: max(puckett_transactions_in_doubt) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Transactions that wait for an unreachable shard block rows
          action: Restore the shard or the network that 'puckett cluster status' names. They then resolve by themselves.

      - alert: PuckettBackupStalled
        expr: max by (feed) (puckett_feed_acknowledgement_age_seconds{backup="true"}) > 60
        labels: {severity: page}
        annotations:
          summary: "The continuous backup with feed {{ $labels.feed }} has saved nothing for {{ $value | humanizeDuration }}"
          action: Unless it is taking its first copy, restart 'puckett backup --follow', or read the agents' error in 'puckett cluster status'. If it is retired, delete its feed.

      - alert: PuckettFeedExpired
        expr: max by (feed) (puckett_feed_expired) == 1
        labels: {severity: page}
        annotations:
          summary: "Feed {{ $labels.feed }} has expired, and misses all later transactions"
          action: Delete it, create it again, and start its consumer from a snapshot.

      - alert: PuckettDiskFull
        expr: count by (host) (puckett_disk_full == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes on {{ $labels.host }} wait for disk space"
          action: Free some space. The other zones store the same data, and are probably almost full too.

      - alert: PuckettHoldsOverdue
        expr: sum(puckett_holds_overdue) > 1000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} holds are past their timeout, and keep their seats"
          action: Expiries yield to buyers and need the shards of their counters. Look for overload, or a failing shard.

      - alert: PuckettCannotRestoreReplicas
        # The controller can move to another agent during the wait.
        expr: max(puckett_controller_alerts) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The agents cannot replace or move some replicas
          action: Follow the warning of 'puckett cluster status'. A zone may need another host.

      - alert: PuckettNoController
        expr: count(up{job="puckett-agent"}) unless on () max(puckett_controller_running) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No agent runs the controller, so no failed replica is replaced
          action: Start the agents. If the catalog is lost, run 'puckett cluster recover-catalog'.

      - alert: PuckettReplicasStayDown
        # A running controller may be paused or blocked. So only a replacement, which removes a dead target, restarts the wait.
        # The source of a move is down for seconds before its target disappears, so a target counts as dead after 3m.
        expr: >-
          count(puckett:member_shard_index and on (shard) up{job="puckett"} == 0)
          unless on () (up{job="puckett"} offset 1m == 0 and max_over_time(up{job="puckett"}[3m] offset 1m) == 0 unless up{job="puckett"})
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards lack a replica, and nothing replaces it"
          action: Start the nodes, run 'puckett cluster replace-host', or end the agents' pause or maintenance. These shards do not tolerate a second fault.

      - alert: PuckettScrubCannotRepair
        expr: max by (shard) (puckett_scrub_damage + puckett_scrub_mismatch) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has damaged files or different rows, and cannot repair them"
          action: Follow the warning of 'puckett cluster status', and keep the current backup.

  - name: puckett-tickets
    rules:
      - alert: PuckettScrubOverdue
        # The limit is the default of scrub_interval.
        expr: count by (shard) (puckett_scrub_files_age_seconds > 86400 or puckett_scrub_rows_age_seconds > 86400 and puckett_serving == 1)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has not been verified for a day"
          action: The rows are compared only while all three replicas are up. For a large shard, raise scrub_bytes_per_second.

      - alert: PuckettAgentFails
        expr: count by (host) (up{job="puckett-agent"} == 0 or puckett_agent_problems > 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The agent of {{ $labels.host }} is down or has a problem"
          action: Run 'puckett cluster status'. Remove a dead host with 'puckett cluster remove-hosts'.

      - alert: PuckettNodesDown
        expr: count by (host) (up{job="puckett"} == 0)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes on {{ $labels.host }} are down"
          action: Start them, or let the agents replace them. Their shards do not tolerate a second fault.

      - alert: PuckettNodesNotReady
        expr: count by (host) (puckett_ready == 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes on {{ $labels.host }} run, but are not ready"
          action: "'puckett cluster status' says what each waits for."

      - alert: PuckettGatewayDown
        expr: up{job="puckett-gateway"} == 0 or puckett_gateway_ready == 0 and on () puckett_serving == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Gateway {{ $labels.instance }} is down or cannot reach the shards"
          action: Start it, or read its /readyz with a token.

      - alert: PuckettNoBackup
        # The age is 0 for a feed whose creation is incomplete.
        expr: sum(puckett_serving) > 0 unless on () (puckett_feed_max_bytes{backup="true"} unless puckett_feed_acknowledgement_age_seconds == 0)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The cluster has no continuous backup
          action: Run 'puckett backup DIR --follow' outside the cluster.

      - alert: PuckettFeedBehind
        expr: max by (feed) (puckett_feed_unacknowledged_bytes / puckett_feed_max_bytes) > 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Feed {{ $labels.feed }} has used {{ $value | humanizePercentage }} of its size limit"
          action: Start or speed up its consumer before the feed expires.

      - alert: PuckettFeedLags
        expr: max by (feed) (puckett_feed_backlog_age_seconds{backup="false"}) > 300
        labels: {severity: ticket}
        annotations:
          summary: "The oldest unacknowledged transaction of feed {{ $labels.feed }} is {{ $value | humanizeDuration }} old"
          action: Start or speed up its consumer.

      - alert: PuckettReversalsFailed
        expr: sum(increase(puckett_hold_failed_reversals_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Holds have ended without returning their units
          action: Their counters were deleted, replaced or at a bound. 'puckett outcome ID' of a hold lists them.

      - alert: PuckettDiskAlmostFull
        expr: min by (host) (puckett_disk_free_bytes / puckett_disk_total_bytes) < 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A data disk of {{ $labels.host }} has {{ $value | humanizePercentage }} free"
          action: Enlarge it, add hosts, or delete old rows.

      - alert: PuckettDiskCorrupt
        # A comparison of samples would miss a corruption before the first scrape, or see a new one after a gap in the scrapes.
        expr: count by (host) (time() - (puckett_disk_last_corruption_timestamp_seconds > 0) < 3600)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes on {{ $labels.host }} have replaced corrupt files from a peer"
          action: Check the disk, and delete corrupt/ in their data directories.

      - alert: PuckettCertificateExpires
        expr: min by (certificate) (puckett_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}"
          action: Run 'puckett cluster certificate renew' or 'issue', and copy the files.

      - alert: PuckettCredentialsInvalid
        expr: count(puckett_credentials_reload_failed == 1)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers cannot read a token or certificate file, or cannot follow the tokens"
          action: Correct what 'puckett cluster status', or a gateway's /admin/credentials, names. Until then, a revoked token may work there, and a server with an invalid file cannot start.
