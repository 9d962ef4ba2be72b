# For `promtool test rules`. Each rule must fire for the validator called "ill", and for no other.
rule_files: [validator.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'changeover_signer_silent_blocks{validator="ill"}', values: 0+5x10}
      - {series: 'changeover_signer_silent_blocks{validator="brief"}', values: 0 0 0 0 0 6 6 0}
      - {series: 'changeover_signer_silent_blocks{validator="well"}', values: 4+0x10}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerSilent", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_missed_blocks_total{validator="ill"}', values: 0+2x130}
      - {series: 'changeover_signer_height{validator="ill"}', values: 0+10x130}
      - {series: 'changeover_signer_missed_blocks_total{validator="well"}', values: 0+0.5x130}
      - {series: 'changeover_signer_height{validator="well"}', values: 0+10x130}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerMissingBlocks", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_active{validator="ill"}', values: 1 0+0x20}
      - {series: 'changeover_signer_active{validator="waiting"}', values: 0+0x20}
      - {series: 'changeover_signer_active{validator="jailed"}', values: 1 0+0x20}
      - {series: 'changeover_signer_jailed{validator="jailed"}', values: 0 1+0x20}
      - {series: 'changeover_signer_active{validator="well"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerRemoved", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_jailed{validator="ill"}', values: 1+0x10}
      - {series: 'changeover_signer_tombstoned{validator="ill"}', values: 0+0x10}
      - {series: 'changeover_signer_jailed{validator="convicted"}', values: 1+0x10}
      - {series: 'changeover_signer_tombstoned{validator="convicted"}', values: 1+0x10}
      - {series: 'changeover_signer_jailed{validator="well"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerJailed", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_tombstoned{validator="ill"}', values: 0 1+0x10}
      - {series: 'changeover_signer_tombstoned{validator="well"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerTombstoned", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_earned{validator="ill",denom="a"}', values: 0+5x10 55+0x800}
      - {series: 'changeover_signer_active{validator="ill"}', values: 1+0x800}
      - {series: 'changeover_signer_earned{validator="well",denom="a"}', values: 0+5x800}
      - {series: 'changeover_signer_earned{validator="well",denom="b"}', values: 7+0x800}
      - {series: 'changeover_signer_active{validator="well"}', values: 1+0x800}
      - {series: 'changeover_signer_active{validator="volunteer"}', values: 1+0x800}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerUnpaid", alertstate="firing"})
        eval_time: 125m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_height{validator="ill"}', values: 1 2 3+0x20}
      - {series: 'changeover_signer_height{validator="well"}', values: 1+1x20}
    promql_expr_test:
      - expr: count by (validator) (ALERTS{alertname="SignerChainStalled", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{validator="ill"}', value: 1}]

  - interval: 10s
    input_series:
      - {series: 'changeover_signer_active{validator="well"}', values: 1+0x30 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SignerUnwatched", alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count(ALERTS{alertname="SignerUnwatched", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{}', value: 1}]
