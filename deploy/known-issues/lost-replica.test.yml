# db2 is cut off from its peers, and still answers Prometheus.
rule_files: [../alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="leasehold",instance="db2"}', values: 1x40 }
      - { series: 'leasehold_leader{instance="db1",group="0"}', values: 1x40 }
      - { series: 'leasehold_leader{instance="db2",group="0"}', values: 0x40 }
      - { series: 'leasehold_has_leader{instance="db1",group="0"}', values: 1x40 }
      - { series: 'leasehold_has_leader{instance="db2",group="0"}', values: 0x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"}) > bool 0
        eval_time: 35m
        exp_samples: [{ labels: "{}", value: 1 }]
