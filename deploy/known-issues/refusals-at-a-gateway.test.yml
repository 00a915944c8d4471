# The gateway refuses 3,000 transactions a second for its leaders' windows, and no node sheds load itself.
rule_files: [../alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'leasehold_leader{instance="db1",group="0"}', values: 1x40 }
      - { series: 'leasehold_overloaded{instance="db1"}', values: 0x40 }
      - { series: 'leasehold_gateway_errors_total{instance="gw1",kind="overloaded"}', values: 0+180000x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"}) > bool 0
        eval_time: 35m
        exp_samples: [{ labels: "{}", value: 1 }]
