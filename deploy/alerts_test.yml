# The rules whose conditions prometheus_test.go cannot cause in a small cluster. "promtool test rules" runs this file.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'puckett_holds_overdue{node="0.0"}', values: 5000 0x2 600x9}
      - {series: 'puckett_holds_overdue{node="1.1"}', values: 0x3 600x9}
      - {series: 'puckett_disk_free_bytes{host="a"}', values: 11x3 9x9}
      - {series: 'puckett_disk_total_bytes{host="a"}', values: 100x13}
      - {series: 'puckett_disk_last_corruption_timestamp_seconds{host="a"}', values: _x5 290x90}
      - {series: 'puckett_disk_last_corruption_timestamp_seconds{host="b"}', values: 0x95}
    promql_expr_test:
      - expr: &firing count by (alertname, host) (ALERTS{alertstate="firing", alertname!="PuckettNotMonitored"})
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PuckettHoldsOverdue"}', value: 1}
          - {labels: '{alertname="PuckettDiskAlmostFull", host="a"}', value: 1}
          - {labels: '{alertname="PuckettDiskCorrupt", host="a"}', value: 1}
      - expr: *firing
        eval_time: 80m
        exp_samples: []
  - interval: 1m
    input_series:
      - {series: 'puckett_awaiting_operator{shard="0"}', values: 0x99 1x5 0x99}
      - {series: 'puckett_accepted_loss_timestamp_seconds{shard="0"}', values: 0x105 6360x99}
      - {series: 'puckett_accepted_loss_timestamp_seconds{shard="1"}', values: 0x105 60x99}
      - {series: 'puckett_accepted_loss_timestamp_seconds{shard="2"}', values: 0x205}
    promql_expr_test:
      - expr: &losses count by (alertname, shard) (ALERTS{alertstate="firing", alertname!="PuckettNotMonitored"})
        eval_time: 30m
        exp_samples: []
      - expr: *losses
        eval_time: 103m
        exp_samples:
          - {labels: '{alertname="PuckettShardAwaitsOperator", shard="0"}', value: 1}
      - expr: *losses
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="PuckettLossAccepted", shard="0"}', value: 1}
          - {labels: '{alertname="PuckettLossAccepted", shard="1"}', value: 1}
      - expr: *losses
        eval_time: 180m
        exp_samples: []
  # An old event causes no alert after a gap in the scrapes, from 100m to 110m.
  - interval: 1m
    input_series:
      - {series: 'puckett_disk_corruptions_total{host="a"}', values: 0 1x98 stale _x10 1x90}
      - {series: 'puckett_disk_last_corruption_timestamp_seconds{host="a"}', values: 0 50x98 stale _x10 50x90}
      - {series: 'puckett_hold_failed_reversals_total{host="a"}', values: 0 1x98 stale _x10 1x90}
    promql_expr_test:
      - expr: &fired count by (alertname) (max_over_time(ALERTS{alertname!="PuckettNotMonitored"}[100m]))
        eval_time: 99m
        exp_samples:
          - {labels: '{alertname="PuckettDiskCorrupt"}', value: 1}
          - {labels: '{alertname="PuckettReversalsFailed"}', value: 1}
      - expr: *fired
        eval_time: 199m
        exp_samples: []
  - interval: 1m
    input_series:
      - {series: 'up{job="puckett-agent", host="a"}', values: 1x30}
      - {series: 'up{job="puckett-agent", host="b"}', values: 1x19 0x10}
      - {series: 'puckett_controller_running{host="a"}', values: 1x19 0x10}
      - {series: 'puckett_controller_alerts{host="a"}', values: 0x9 1x9 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PuckettCannotRestoreReplicas"}', value: 1}
      - expr: *firing
        eval_time: 28m
        exp_samples:
          - {labels: '{alertname="PuckettNoController"}', value: 1}
          - {labels: '{alertname="PuckettAgentFails", host="b"}', value: 1}
  # Node 0.0 is down throughout, beside a paused controller.
  - interval: 1m
    input_series:
      - {series: 'up{job="puckett", shard="0", host="a"}', values: 0x200}
      - {series: 'puckett_controller_running', values: 1x200}
      - {series: 'puckett_serving{shard="0"}', values: 1x200}
      - {series: 'puckett_feed_max_bytes{backup="true"}', values: 1x200}
      - {series: 'puckett_scrub_damage{shard="0"}', values: 1x10 0x190}
      - {series: 'puckett_scrub_mismatch{shard="0"}', values: 0x29 1x170}
      - {series: 'puckett_scrub_rows_age_seconds{shard="0"}', values: 84000+60x200}
      - {series: 'puckett_feed_backlog_age_seconds{backup="false"}', values: 0+10x200}
    promql_expr_test:
      - expr: &names count by (alertname) (ALERTS{alertstate="firing", alertname!="PuckettNodesDown"})
        eval_time: 14m
        exp_samples: []
      - expr: *names
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="PuckettReplicasStayDown"}', value: 1}
      - expr: *names
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="PuckettReplicasStayDown"}', value: 1}
          - {labels: '{alertname="PuckettScrubCannotRepair"}', value: 1}
          - {labels: '{alertname="PuckettScrubOverdue"}', value: 1}
          - {labels: '{alertname="PuckettFeedLags"}', value: 1}
  # A backup's feed is incomplete until 20m.
  - interval: 1m
    input_series:
      - {series: 'puckett_serving{node="0.0"}', values: 1x30}
      - {series: 'puckett_feed_max_bytes{feed="backup-a", backup="true"}', values: 1000x30}
      - {series: 'puckett_feed_acknowledgement_age_seconds{feed="backup-a", backup="true"}', values: 0x19 0.5x10}
    promql_expr_test:
      - expr: &backups count by (alertname) (ALERTS{alertstate="firing", alertname=~".*Backup.*"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="PuckettNoBackup"}', value: 1}
      - expr: *backups
        eval_time: 25m
        exp_samples: []
  # Two replicas are down, and one is replaced at 10m.
  - interval: 1m
    input_series:
      - {series: 'up{job="puckett", shard="0", instance="a:1"}', values: 0x9 stale}
      - {series: 'up{job="puckett", shard="0", instance="b:1"}', values: _x10 1x30}
      - {series: 'up{job="puckett", shard="1", instance="a:2"}', values: 0x40}
      - {series: 'puckett_serving{shard="0"}', values: 1x40}
      - {series: 'puckett_serving{shard="1"}', values: 1x40}
    promql_expr_test:
      - expr: &pages count by (alertname) (ALERTS{alertstate="firing", severity="page", alertname!="PuckettNotMonitored"})
        eval_time: 24m
        exp_samples: []
      - expr: *pages
        eval_time: 28m
        exp_samples:
          - {labels: '{alertname="PuckettReplicasStayDown"}', value: 1}
  # A replica of shard 0 is down throughout. Two moves stop their sources just before those targets disappear.
  - interval: 1m
    input_series:
      - {series: 'up{job="puckett", shard="0", instance="a:1"}', values: 0x30}
      - {series: 'up{job="puckett", shard="1", instance="b:1"}', values: 1x8 0 stale}
      - {series: 'up{job="puckett", shard="1", instance="c:1"}', values: _x10 1x8 0 stale}
      - {series: 'up{job="puckett", shard="1", instance="d:1"}', values: _x20 1x10}
      - {series: 'puckett_serving{shard="0"}', values: 1x30}
      - {series: 'puckett_serving{shard="1"}', values: 1x30}
    promql_expr_test:
      - expr: *pages
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="PuckettReplicasStayDown"}', value: 1}
  # Shards 2 and 10 are no members, and only shard 2 still serves. Shard 1 loses its leader at 30m, and shard 0 at 35m.
  - interval: 1m
    input_series:
      - {series: 'up{job="puckett", shard="0"}', values: 1x40}
      - {series: 'up{job="puckett", shard="1"}', values: 1x40}
      - {series: 'up{job="puckett", shard="2"}', values: 1x40}
      - {series: 'up{job="puckett", shard="10"}', values: 0x40}
      - {series: 'puckett_shards{shard="0"}', values: 2x40}
      - {series: 'puckett_shards{shard="2"}', values: 11x40}
      - {series: 'puckett_serving{shard="0"}', values: 1x34 0x5}
      - {series: 'puckett_serving{shard="1"}', values: 1x29 0x10}
      - {series: 'puckett_serving{shard="2"}', values: 1x40}
    promql_expr_test:
      - expr: *pages
        eval_time: 29m
        exp_samples: []
      - expr: *pages
        eval_time: 33m
        exp_samples: &leaderless
          - {labels: '{alertname="PuckettShardsWithoutLeader"}', value: 1}
      - expr: *pages
        eval_time: 39m
        exp_samples: *leaderless
  # Gateway a is cut off from 1m on, and has calls until then and from 4m to 6m. Gateway b dies at 8m.
  - interval: 10s
    input_series:
      - {series: 'puckett_serving{shard="0"}', values: 1x70}
      - {series: 'up{job="puckett-gateway", instance="a"}', values: 1x70}
      - {series: 'up{job="puckett-gateway", instance="b"}', values: 1x47 0x22}
      - {series: 'puckett_gateway_ready{job="puckett-gateway", instance="a"}', values: 1x5 0x64}
      - {series: 'puckett_api_batched_requests_total{instance="a"}', values: 0+1x5 5x16 6+1x12 18x34}
    promql_expr_test:
      - expr: &gateways count by (alertname) (ALERTS{alertstate="firing", alertname=~"PuckettGateway.*"})
        eval_time: 3m
        exp_samples: &gateway_ticket
          - {labels: '{alertname="PuckettGatewayDown"}', value: 1}
      - expr: *gateways
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuckettGatewayDown"}', value: 1}
          - {labels: '{alertname="PuckettGatewaysFail"}', value: 1}
      - expr: *gateways
        eval_time: 7m
        exp_samples: *gateway_ticket
      - expr: *pages
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PuckettGatewaysFail"}', value: 1}
