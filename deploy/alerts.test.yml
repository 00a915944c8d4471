# All is well on db2 and in group 2. On db1 and in group 1, everything is wrong.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="leasehold",instance="db1"}', values: 0x40 }
      - { series: 'up{job="leasehold",instance="db2"}', values: 1x40 }
      - { series: 'leasehold_leader{instance="db1",group="1"}', values: 0x40 }
      - { series: 'leasehold_leader{instance="db2",group="2"}', values: 1x40 }
      - { series: 'leasehold_elections_total{instance="db1",group="1"}', values: 0+2x40 }
      - { series: 'leasehold_elections_total{instance="db2",group="2"}', values: 1x40 }
      - { series: 'leasehold_recovering{instance="db1",group="1"}', values: 1x40 }
      - { series: 'leasehold_recovering{instance="db2",group="2"}', values: 0x40 }
      - { series: 'leasehold_crowded_groups{instance="db1"}', values: 3x40 }
      - { series: 'leasehold_misplaced_leaders{instance="db1"}', values: 2x40 }
      - { series: 'leasehold_misplaced_leaders{instance="db2"}', values: 0x40 }
      - { series: 'leasehold_overloaded{instance="db1"}', values: 1x40 }
      - { series: 'leasehold_overloaded{instance="db2"}', values: 0x40 }
      - { series: 'leasehold_commit_seconds_bucket{instance="db1",le="0.1"}', values: 0+50x40 }
      - { series: 'leasehold_commit_seconds_bucket{instance="db2",le="0.1"}', values: 0+100x40 }
      - { series: 'leasehold_commit_seconds_bucket{instance="db1",le="1"}', values: 0+100x40 }
      - { series: 'leasehold_commit_seconds_bucket{instance="db2",le="1"}', values: 0+100x40 }
      - { series: 'leasehold_commit_seconds_bucket{instance="db1",le="+Inf"}', values: 0+100x40 }
      - { series: 'leasehold_commit_seconds_bucket{instance="db2",le="+Inf"}', values: 0+100x40 }
      - { series: 'leasehold_gateway_expiries_total{instance="db1"}', values: 0+60x40 }
      - { series: 'leasehold_gateway_expiries_total{instance="db2"}', values: 0x40 }
      - { series: 'leasehold_disk_free_bytes{instance="db1"}', values: 1x40 }
      - { series: 'leasehold_disk_free_bytes{instance="db2"}', values: 50x40 }
      - { series: 'leasehold_disk_pressure{instance="db1"}', values: 2x40 }
      - { series: 'leasehold_disk_pressure{instance="db2"}', values: 0x40 }
      - { series: 'leasehold_disk_full{instance="db1",group="1"}', values: 1x40 }
      - { series: 'leasehold_disk_full{instance="db2",group="2"}', values: 0x40 }
      - { series: 'leasehold_disk_size_bytes{instance="db1"}', values: 100x40 }
      - { series: 'leasehold_disk_size_bytes{instance="db2"}', values: 100x40 }
      - { series: 'leasehold_certificate_expiry_timestamp_seconds{instance="db1"}', values: 86400x40 }
      - { series: 'leasehold_certificate_expiry_timestamp_seconds{instance="db2"}', values: 9000000x40 }
      - { series: 'leasehold_oldest_hold_age_seconds{instance="db1",group="1"}', values: 9000x40 }
      - { series: 'leasehold_oldest_hold_age_seconds{instance="db2",group="2"}', values: 900x40 }
    promql_expr_test:
      - expr: count by (alertname, instance, group) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="LeaseholdProcessDown",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdGroupWithoutLeader",group="1"}', value: 1 }
          - { labels: '{alertname="LeaseholdFrequentElections",group="1"}', value: 1 }
          - { labels: '{alertname="LeaseholdReplicaRecovering",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdReplicasCrowded"}', value: 1 }
          - { labels: '{alertname="LeaseholdLeadersMisplaced"}', value: 1 }
          - { labels: '{alertname="LeaseholdOverloaded",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdSlowCommits",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdLeasesExpiring"}', value: 1 }
          - { labels: '{alertname="LeaseholdDiskFilling",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdDiskAlmostFull",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdRefusingWrites",group="1"}', value: 1 }
          - { labels: '{alertname="LeaseholdCertificateExpiring",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdOldHold",group="1"}', value: 1 }

  # The only replica of group 1 dies after 5 minutes, and the last node after 15. Baskets are abandoned until then.
  - interval: 1m
    input_series:
      - { series: 'leasehold_leader{instance="db1",group="1"}', values: 1x5 stale }
      - { series: 'leasehold_leader{instance="db2",group="2"}', values: 1x15 stale }
      - { series: 'leasehold_shards{instance="db2"}', values: 1x15 stale }
      - { series: 'leasehold_lapses_total{instance="db2",group="2"}', values: 0+60x15 stale }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="LeaseholdGroupWithoutLeader",group="1"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LeaseholdAllNodesDown"}', value: 1 }
          - { labels: '{alertname="LeaseholdGroupWithoutLeader"}', value: 2 }

  - interval: 1m
    input_series:
      - { series: 'leasehold_consumer_lag_seconds{name="backup-stopped"}', values: 600x40 }
      - { series: 'leasehold_consumer_keep_seconds{name="backup-stopped"}', values: 86400x40 }
      - { series: 'leasehold_consumer_lost{name="backup-stopped"}', values: 0x40 }
      - { series: 'leasehold_consumer_lag_seconds{name="backup-well"}', values: 1x40 }
      - { series: 'leasehold_consumer_keep_seconds{name="backup-well"}', values: 86400x40 }
      - { series: 'leasehold_consumer_lost{name="backup-well"}', values: 0x40 }
      - { series: 'leasehold_consumer_lag_seconds{name="outbox"}', values: 80000x40 }
      - { series: 'leasehold_consumer_keep_seconds{name="outbox"}', values: 86400x40 }
      - { series: 'leasehold_consumer_lost{name="outbox"}', values: 0x40 }
      - { series: 'leasehold_consumer_lag_seconds{name="lost"}', values: 1x40 }
      - { series: 'leasehold_consumer_keep_seconds{name="lost"}', values: 86400x40 }
      - { series: 'leasehold_consumer_lost{name="lost"}', values: 1x40 }
      - { series: 'leasehold_consumer_lag_seconds{name="well"}', values: 600x40 }
      - { series: 'leasehold_consumer_keep_seconds{name="well"}', values: 86400x40 }
      - { series: 'leasehold_consumer_lost{name="well"}', values: 0x40 }
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing",name!=""})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LeaseholdBackupStopped",name="backup-stopped"}', value: 1 }
          - { labels: '{alertname="LeaseholdConsumerBehind",name="outbox"}', value: 1 }
          - { labels: '{alertname="LeaseholdConsumerLosingHistory",name="outbox"}', value: 1 }
          - { labels: '{alertname="LeaseholdConsumerLosingHistory",name="lost"}', value: 1 }

  # db1 mends its damage at once, db2 finds some as it starts, and db3 has some that no replica can mend. db4 has none.
  - interval: 1m
    input_series:
      - { series: 'leasehold_damage_found_total{instance="db1",group="1"}', values: 0x70 1x80 }
      - { series: 'leasehold_damaged_ranges{instance="db1",group="1"}', values: 0x70 1 0x80 }
      - { series: 'leasehold_lost_ranges{instance="db1",group="1"}', values: 0x150 }
      - { series: 'leasehold_damage_found_total{instance="db2",group="1"}', values: _x70 1x80 }
      - { series: 'leasehold_damaged_ranges{instance="db3",group="2"}', values: 2x150 }
      - { series: 'leasehold_lost_ranges{instance="db3",group="2"}', values: 1x150 }
      - { series: 'leasehold_damage_found_total{instance="db4",group="1"}', values: 0x150 }
    promql_expr_test:
      - expr: count by (alertname, instance, group) (ALERTS{alertstate="firing",alertname!="LeaseholdAllNodesDown"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="LeaseholdDamageFound",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdDamageFound",instance="db2"}', value: 1 }
          - { labels: '{alertname="LeaseholdDamageNotMended",instance="db3",group="2"}', value: 1 }
          - { labels: '{alertname="LeaseholdRowsUnreadable",group="2"}', value: 1 }
      - expr: ALERTS{alertname="LeaseholdDamageFound"}
        eval_time: 140m
        exp_samples: []

  # db1 never ends a pass, and db2 keeps ending them.
  - interval: 4m
    input_series:
      - { series: 'leasehold_scrub_timestamp_seconds{instance="db1",group="1"}', values: 0x1200 }
      - { series: 'leasehold_scrub_timestamp_seconds{instance="db2",group="1"}', values: 0x400 96000x400 192000x400 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing",alertname="LeaseholdScrubOverdue"})
        eval_time: 76h
        exp_samples:
          - { labels: '{instance="db1"}', value: 1 }

  # db1 is well. The disk of db2 hangs, and db3 has been moved. One gateway refuses, and the other did so for a minute.
  - interval: 1m
    input_series:
      - { series: 'leasehold_disk_hung_seconds{instance="db1"}', values: 0x20 }
      - { series: 'leasehold_disk_hung_seconds{instance="db2"}', values: 0+60x20 }
      - { series: 'leasehold_throttling{instance="db1"}', values: 0x12 1 0x7 }
      - { series: 'leasehold_throttling{instance="db3"}', values: 1x20 }
      - { series: 'leasehold_zone_differs{instance="db1"}', values: 0x20 }
      - { series: 'leasehold_zone_differs{instance="db3"}', values: 1x20 }
      - { series: 'leasehold_leader{instance="db1",group="0"}', values: 1x20 }
      - { series: 'leasehold_overloaded{instance="db1"}', values: 0x20 }
      - { series: 'leasehold_refusals_total{instance="db1",group="0"}', values: 7x20 }
      - { series: 'leasehold_refusals_total{instance="db3",group="1"}', values: 0+600x20 }
      - { series: 'leasehold_gateway_errors_total{instance="gw1",kind="overloaded"}', values: 0+180000x20 }
      - { series: 'leasehold_gateway_errors_total{instance="gw2",kind="overloaded"}', values: 0x13 180000x7 }
      - { series: 'leasehold_gateway_errors_total{instance="gw2",kind="locked"}', values: 0+180000x20 }
      - { series: 'leasehold_caller_certificate_expiry_timestamp_seconds{instance="db1"}', values: 9000000x20 }
      - { series: 'leasehold_caller_certificate_expiry_timestamp_seconds{instance="db2"}', values: 86400x20 }
      - { series: 'leasehold_gateway_caller_certificate_expiry_timestamp_seconds{instance="gw1"}', values: 86400x20 }
      - { series: 'leasehold_audit_delay_seconds{instance="db1"}', values: 0x20 }
      - { series: 'leasehold_audit_delay_seconds{instance="db2"}', values: 0+60x20 }
      - { series: 'leasehold_gateway_audit_delay_seconds{instance="gw1"}', values: 0+60x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LeaseholdDiskHung",instance="db2"}', value: 1 }
          - { labels: '{alertname="LeaseholdOverloadedLeader",instance="db3"}', value: 1 }
          - { labels: '{alertname="LeaseholdZoneDiffers",instance="db3"}', value: 1 }
          - { labels: '{alertname="LeaseholdRefusingTransactions",instance="db3"}', value: 1 }
          - { labels: '{alertname="LeaseholdRefusingTransactions",instance="gw1"}', value: 1 }
          - { labels: '{alertname="LeaseholdCallerCertificateExpiring",instance="db2"}', value: 1 }
          - { labels: '{alertname="LeaseholdCallerCertificateExpiring",instance="gw1"}', value: 1 }
          - { labels: '{alertname="LeaseholdAuditTrailBlocked",instance="db2"}', value: 1 }
          - { labels: '{alertname="LeaseholdAuditTrailBlocked",instance="gw1"}', value: 1 }
      - expr: ALERTS{alertstate="firing",instance="gw2"}
        eval_time: 20m
        exp_samples: []

  # db2 still runs 0.5.0. db3 is cut off in group 0, has no replica of group 1, and restarts in group 2.
  - interval: 1m
    input_series:
      - { series: 'leasehold_replicas{instance="db1"}', values: 3x20 }
      - { series: 'leasehold_leader{instance="db1",group="0"}', values: 1x20 }
      - { series: 'leasehold_ready{instance="db1",group="0"}', values: 1x20 }
      - { series: 'leasehold_has_leader{instance="db1",group="0"}', values: 1x20 }
      - { series: 'leasehold_has_leader{instance="db2",group="0"}', values: 1x20 }
      - { series: 'leasehold_ready{instance="db1",group="1"}', values: 1x20 }
      - { series: 'leasehold_has_leader{instance="db1",group="1"}', values: 1x20 }
      - { series: 'leasehold_has_leader{instance="db2",group="1"}', values: 1x20 }
      - { series: 'leasehold_ready{instance="db1",group="2"}', values: 1x20 }
      - { series: 'leasehold_has_leader{instance="db1",group="2"}', values: 1x20 }
      - { series: 'leasehold_has_leader{instance="db2",group="2"}', values: 1x20 }
      - { series: 'leasehold_ready{instance="db3",group="0"}', values: 0x20 }
      - { series: 'leasehold_has_leader{instance="db3",group="0"}', values: 1x20 }
      - { series: 'leasehold_ready{instance="db3",group="2"}', values: 1x13 0 0 1x5 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="LeaseholdReplicaMissing",group="0"}', value: 1 }
          - { labels: '{alertname="LeaseholdReplicaMissing",group="1"}', value: 1 }

  # After 5 minutes a cluster of one shard is restored in place of one of two. After 40 its shard has no leader.
  - interval: 1m
    input_series:
      - { series: 'leasehold_shards{instance="db1"}', values: 2x5 1x45 }
      - { series: 'leasehold_leader{instance="db1",group="meta"}', values: 1x50 }
      - { series: 'leasehold_leader{instance="db1",group="0"}', values: 1x40 0x10 }
      - { series: 'leasehold_leader{instance="db1",group="1"}', values: 1x5 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 35m
        exp_samples: []
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - { labels: '{alertname="LeaseholdGroupWithoutLeader",group="0"}', value: 1 }
