# For `promtool test rules`. Each rule must fire for the chain called "ill", and not for the one called "well".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'changeover_block_timestamp_seconds{chain_id="ill"}', values: 0+0x5}
      - {series: 'changeover_block_timestamp_seconds{chain_id="well",instance="behind"}', values: 0+0x5}
      - {series: 'changeover_block_timestamp_seconds{chain_id="well",instance="current"}', values: 0+60x5}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverChainStalled", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_present_power{chain_id="ill",set="signing"}', values: 76+0x5}
      - {series: 'changeover_quorum_power{chain_id="ill",set="signing"}', values: 67+0x5}
      - {series: 'changeover_total_power{chain_id="ill",set="signing"}', values: 100+0x5}
      - {series: 'changeover_present_power{chain_id="well",set="signing"}', values: 77+0x5}
      - {series: 'changeover_quorum_power{chain_id="well",set="signing"}', values: 67+0x5}
      - {series: 'changeover_total_power{chain_id="well",set="signing"}', values: 100+0x5}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverMarginThin", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_present_power{chain_id="ill",set="waiting"}', values: 66+0x500}
      - {series: 'changeover_quorum_power{chain_id="ill",set="waiting"}', values: 67+0x500}
      - {series: 'changeover_present_power{chain_id="well",set="waiting"}', values: 67+0x500}
      - {series: 'changeover_quorum_power{chain_id="well",set="waiting"}', values: 67+0x500}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverGateLacksQuorum", alertstate="firing"})
        eval_time: 7h
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_update_held{chain_id="ill"}', values: 1+0x9}
      - {series: 'changeover_update_held{chain_id="well"}', values: 1 1 0+0x9}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverUpdateHeld", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_source_alarm{chain_id="ill"}', values: 1+0x9}
      - {series: 'changeover_source_alarm{chain_id="well"}', values: 0+0x9}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverSourceLost", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_link_state{chain_id="ill",state="behind"}', values: 1+0x9}
      - {series: 'changeover_link_state{chain_id="well",state="following"}', values: 1+0x9}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverLinkInTrouble", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_node_stage{chain_id="ill",stage="joining"}', values: 1+0x30}
      - {series: 'changeover_node_state_fetched_bytes{chain_id="ill"}', values: 5+0x30}
      - {series: 'changeover_node_stage{chain_id="well",stage="joining"}', values: 1+0x30}
      - {series: 'changeover_node_state_fetched_bytes{chain_id="well"}', values: 5+1x30}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverNodeNotSyncing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_node_stage{chain_id="ill",stage="catching_up"}', values: 1+0x30}
      - {series: 'changeover_node_stage{chain_id="well",stage="catching_up"}', values: 1+0x9 0+0x20}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverNodeBehind", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_node_validator{chain_id="ill",set="new",state="missing"}', values: 1+0x5}
      - {series: 'changeover_node_stage{chain_id="ill",stage="uncounted"}', values: 1+0x5}
      - {series: 'changeover_node_stage{chain_id="ill",stage="ready"}', values: 0+0x5}
      - {series: 'changeover_node_validator{chain_id="well",set="new",state="missing"}', values: 1+0x5}
      - {series: 'changeover_node_stage{chain_id="well",stage="ready"}', values: 0+0x5}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverValidatorUnheard", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_node_signatures_withheld{chain_id="ill",cause="no_quorum"}', values: 1+0x5}
      - {series: 'changeover_node_signatures_withheld{chain_id="well",cause="catching_up"}', values: 1+0x5}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverSignaturesWithheld", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_courier_at_risk{chain_id="ill",risk="no_funds"}', values: 1+0x5}
      - {series: 'changeover_courier_at_risk{chain_id="well",risk="unreachable"}', values: 1+0x5}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverCourierNeedsAction", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_courier_at_risk{chain_id="ill",risk="rationed"}', values: 1+0x5}
      - {series: 'changeover_courier_at_risk{chain_id="well",risk="refused"}', values: 1+0x5}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverCourierHeldBack", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_courier_at_risk{chain_id="ill",risk="refused"}', values: 1+0x9 stale}
      - {series: 'changeover_courier_at_risk{chain_id="ill",risk="unreachable"}', values: _x10 1+0x10}
      - {series: 'changeover_courier_at_risk{chain_id="well",risk="unlaunched"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverCourierAtRisk", alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{chain_id="ill"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_phase{phase="awaiting_readiness"}', values: 1+0x9}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverNoCourier", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'changeover_phase{phase="awaiting_readiness"}', values: 1+0x9}
      - {series: 'changeover_courier_transactions_total', values: 0+0x9}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname="ChangeoverNoCourier", alertstate="firing"})
        eval_time: 6m
        exp_samples: []

  # A node that is behind still reports the chain as it last saw it.
  - interval: 1m
    input_series:
      - {series: 'changeover_block_timestamp_seconds{chain_id="ill",instance="behind"}', values: 0+0x500}
      - {series: 'changeover_present_power{chain_id="ill",instance="behind",set="signing"}', values: 100+0x500}
      - {series: 'changeover_quorum_power{chain_id="ill",instance="behind",set="signing"}', values: 67+0x500}
      - {series: 'changeover_total_power{chain_id="ill",instance="behind",set="signing"}', values: 100+0x500}
      - {series: 'changeover_present_power{chain_id="ill",instance="behind",set="waiting"}', values: 67+0x500}
      - {series: 'changeover_quorum_power{chain_id="ill",instance="behind",set="waiting"}', values: 67+0x500}
      - {series: 'changeover_update_held{chain_id="ill",instance="behind"}', values: 0+0x500}
      - {series: 'changeover_source_alarm{chain_id="ill",instance="behind"}', values: 0+0x500}
      - {series: 'changeover_block_timestamp_seconds{chain_id="ill",instance="current"}', values: 60+60x500}
      - {series: 'changeover_present_power{chain_id="ill",instance="current",set="signing"}', values: 76+0x500}
      - {series: 'changeover_quorum_power{chain_id="ill",instance="current",set="signing"}', values: 67+0x500}
      - {series: 'changeover_total_power{chain_id="ill",instance="current",set="signing"}', values: 100+0x500}
      - {series: 'changeover_present_power{chain_id="ill",instance="current",set="waiting"}', values: 66+0x500}
      - {series: 'changeover_quorum_power{chain_id="ill",instance="current",set="waiting"}', values: 67+0x500}
      - {series: 'changeover_update_held{chain_id="ill",instance="current"}', values: 1+0x500}
      - {series: 'changeover_source_alarm{chain_id="ill",instance="current"}', values: 1+0x500}
      - {series: 'changeover_block_timestamp_seconds{chain_id="well",instance="behind"}', values: 0+0x500}
      - {series: 'changeover_present_power{chain_id="well",instance="behind",set="signing"}', values: 76+0x500}
      - {series: 'changeover_quorum_power{chain_id="well",instance="behind",set="signing"}', values: 67+0x500}
      - {series: 'changeover_total_power{chain_id="well",instance="behind",set="signing"}', values: 100+0x500}
      - {series: 'changeover_present_power{chain_id="well",instance="behind",set="waiting"}', values: 66+0x500}
      - {series: 'changeover_quorum_power{chain_id="well",instance="behind",set="waiting"}', values: 67+0x500}
      - {series: 'changeover_update_held{chain_id="well",instance="behind"}', values: 1+0x500}
      - {series: 'changeover_source_alarm{chain_id="well",instance="behind"}', values: 1+0x500}
      - {series: 'changeover_block_timestamp_seconds{chain_id="well",instance="current"}', values: 60+60x500}
    promql_expr_test:
      - expr: count by (chain_id) (ALERTS{alertname=~"Changeover(MarginThin|GateLacksQuorum|UpdateHeld|SourceLost)", alertstate="firing"})
        eval_time: 7h
        exp_samples: [{labels: '{chain_id="ill"}', value: 4}]
