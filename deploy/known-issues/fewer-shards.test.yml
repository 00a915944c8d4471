# After 5 minutes a cluster of one shard is restored in place of one of two.
rule_files: [../alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'leasehold_shards{instance="db1"}', values: 2x5 1x35 }
      - { series: 'leasehold_leader{instance="db1",group="meta"}', values: 1x40 }
      - { series: 'leasehold_leader{instance="db1",group="0"}', values: 1x40 }
      - { series: 'leasehold_leader{instance="db1",group="1"}', values: 1x5 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 35m
        exp_samples: []
