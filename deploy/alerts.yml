# Prometheus rules for one cluster, whose nodes and gateways are scraped by jobs named leasehold*.
groups:
  - name: leasehold
    rules:
      - alert: LeaseholdProcessDown
        expr: up{job=~"leasehold.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run leasehold status."

      - alert: LeaseholdAllNodesDown
        expr: absent(leasehold_leader)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node of the cluster answers. Run leasehold status."

      # A group whose replicas are all down has no series, and so is known only from the past. That may have been a larger cluster's.
      - alert: LeaseholdGroupWithoutLeader
        expr: |
          max by (group) (leasehold_leader) == 0
            or (max by (group) (last_over_time(leasehold_leader[1d])) * 0 unless on (group) leasehold_leader
              unless on () count(count by (group) (leasehold_leader)) > max(leasehold_shards))
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has no leader, and does not serve. Run leasehold status."

      # A node of 0.5.0 has only the second metric.
      - alert: LeaseholdReplicaMissing
        expr: sum by (group) (leasehold_ready or leasehold_has_leader) < scalar(max(leasehold_replicas))
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} is down to {{ $value }} ready replicas. Stop no node, and run leasehold status."

      - alert: LeaseholdDiskHung
        expr: leasehold_disk_hung_seconds > 30
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} has stopped syncing. Run leasehold status."

      - alert: LeaseholdZoneDiffers
        expr: leasehold_zone_differs == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs in another zone than the cluster knows. Run leasehold status."

      - alert: LeaseholdFrequentElections
        expr: max by (group) (increase(leasehold_elections_total[10m])) > 10
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} keeps changing its leader. Check its nodes' disks and network."

      - alert: LeaseholdReplicaRecovering
        expr: max by (instance) (leasehold_recovering) == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Run leasehold status."

      # A counter that is first seen above zero shows no increase.
      - alert: LeaseholdDamageFound
        expr: |
          max by (instance) (increase(leasehold_damage_found_total[1h]) > 0
            or leasehold_damage_found_total > 0 unless leasehold_damage_found_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damage in its files. Run leasehold scrub, and check its disk."

      - alert: LeaseholdDamageNotMended
        expr: max by (instance, group) (leasehold_damaged_ranges) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not mended its replica of group {{ $labels.group }}. Run leasehold status."

      - alert: LeaseholdRowsUnreadable
        expr: max by (group) (leasehold_lost_ranges) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No replica that answers can read some rows of group {{ $labels.group }}. Run leasehold status."

      # A store that has not ended its first pass shows 0.
      - alert: LeaseholdScrubOverdue
        expr: max by (instance) (time() - leasehold_scrub_timestamp_seconds) > 86400
        for: 2d
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not checked all its files for days. Run leasehold scrub."

      # A node that has been removed, or is in no cluster yet, has a wrong count.
      - alert: LeaseholdReplicasCrowded
        expr: quantile(0.5, leasehold_crowded_groups) >= 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The loss of one zone would stop {{ $value }} groups. Run leasehold status."

      # The metric has already waited for a minute.
      - alert: LeaseholdLeadersMisplaced
        expr: sum(leasehold_misplaced_leaders) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups are led outside the zone that should lead. Run leasehold status."

      - alert: LeaseholdOverloaded
        expr: avg_over_time(leasehold_overloaded[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses new transactions. Send less, or add nodes."

      # Coordinators refuse most transactions themselves, before a node hears of them. Only a gateway counts those.
      - alert: LeaseholdOverloadedLeader
        expr: avg_over_time(leasehold_throttling[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps holding its clients back, and they refuse what does not fit. Check its link, its processor and its followers."

      - alert: LeaseholdRefusingTransactions
        expr: |
          sum by (instance) (rate(leasehold_gateway_errors_total{kind="overloaded"}[2m]) or rate(leasehold_refusals_total[2m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing calls as overloaded. The errors name the cause."

      - alert: LeaseholdSlowCommits
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(leasehold_commit_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One commit in a hundred takes over 250 ms at {{ $labels.instance }}."

      - alert: LeaseholdLeasesExpiring
        expr: sum(rate(leasehold_expiries_total[5m]) or rate(leasehold_gateway_expiries_total[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Leases keep running out, so clients are dying, paused or cut off. The logs name them."

      - alert: LeaseholdDiskFilling
        expr: leasehold_disk_free_bytes / leasehold_disk_size_bytes < 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Under a quarter of the disk of {{ $labels.instance }} is free."

      - alert: LeaseholdDiskAlmostFull
        expr: leasehold_disk_pressure > 0
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, or nearly. A shard refuses new writes once most of its disks are."

      - alert: LeaseholdRefusingWrites
        expr: max by (group) (leasehold_disk_full) == 1
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.group }} refuses new writes, because its disks are full. See leasehold status."

      - alert: LeaseholdCertificateExpiring
        expr: |
          (leasehold_certificate_expiry_timestamp_seconds or leasehold_gateway_certificate_expiry_timestamp_seconds)
            - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Renew it."

      - alert: LeaseholdCallerCertificateExpiring
        expr: |
          (leasehold_caller_certificate_expiry_timestamp_seconds
            or leasehold_gateway_caller_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate that is used at {{ $labels.instance }} expires within 30 days. The log there names it. Renew it, and revoke the old one."

      - alert: LeaseholdAuditTrailBlocked
        expr: (leasehold_audit_delay_seconds or leasehold_gateway_audit_delay_seconds) > 30
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit trail. Check the file's disk, or whatever reads it."

      - alert: LeaseholdOldHold
        expr: max by (group) (leasehold_oldest_hold_age_seconds) > 2 * 3600
        labels: { severity: warning }
        annotations:
          summary: "A transaction has held rows of shard {{ $labels.group }} for hours. See leasehold locks, and leasehold abort."

      - alert: LeaseholdBackupStopped
        expr: max by (name) (leasehold_consumer_lag_seconds{name=~"backup-.*"}) > 300
        labels: { severity: warning }
        annotations:
          summary: "The continuous backup {{ $labels.name }} has stopped, or is minutes behind. If it is retired, run leasehold drop-consumer."

      - alert: LeaseholdConsumerBehind
        expr: max by (name) (leasehold_consumer_lag_seconds{name!~"backup-.*"}) > 900
        labels: { severity: warning }
        annotations:
          summary: "The feed's consumer {{ $labels.name }} is away or far behind, and the cluster keeps its history. Run leasehold status."

      - alert: LeaseholdConsumerLosingHistory
        expr: |
          max by (name) (leasehold_consumer_lost == 1
            or leasehold_consumer_lag_seconds > 900 and leasehold_consumer_lag_seconds > 0.75 * leasehold_consumer_keep_seconds)
        labels: { severity: critical }
        annotations:
          summary: "The history that {{ $labels.name }} needs is gone, or soon will be. Run leasehold status."
