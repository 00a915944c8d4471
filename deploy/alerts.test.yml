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
      - { series: 'leasehold_disk_size_bytes{instance="db1"}', values: 100x40 }
      - { series: 'leasehold_disk_size_bytes{instance="db2"}', values: 100x40 }
      - { series: 'leasehold_certificate_expiry_timestamp_seconds{instance="db1"}', values: 86400x40 }
      - { series: 'leasehold_certificate_expiry_timestamp_seconds{instance="db2"}', values: 9000000x40 }
    promql_expr_test:
      - expr: count by (alertname, instance, group) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="LeaseholdProcessDown",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdGroupWithoutLeader",group="1"}', value: 1 }
          - { labels: '{alertname="LeaseholdFrequentElections",group="1"}', value: 1 }
          - { labels: '{alertname="LeaseholdReplicaRecovering",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdOverloaded",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdSlowCommits",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdLeasesExpiring"}', value: 1 }
          - { labels: '{alertname="LeaseholdDiskFilling",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdDiskAlmostFull",instance="db1"}', value: 1 }
          - { labels: '{alertname="LeaseholdCertificateExpiring",instance="db1"}', value: 1 }
