# Prometheus alert rules for a changeover. README.md says where each metric comes from.
groups:
  # From any node, or from `changeover serve`. Many may report one chain, so each rule takes the one that is furthest on.
  - name: changeover-chain
    rules:
      # What these report is of an old block, and must neither raise an alert nor silence one.
      - record: changeover:outdated
        expr: changeover_block_timestamp_seconds < on (chain_id) group_left () max by (chain_id) (changeover_block_timestamp_seconds)

      - alert: ChangeoverChainStalled
        expr: min by (chain_id) (timestamp(changeover_block_timestamp_seconds) - changeover_block_timestamp_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain_id }} is making no blocks"
          description: Bring back more than two-thirds of the signing set. It resumes by itself, so reset nothing.

      - alert: ChangeoverMarginThin
        expr: |
          max by (chain_id) (
            (changeover_present_power{set="signing"} - changeover_quorum_power{set="signing"}) / changeover_total_power{set="signing"}
            unless on (chain_id, job, instance) changeover:outdated
          ) < 0.1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain_id }} is within a tenth of its power of a stall"
          description: "`changeover status` names who is silent."

      - alert: ChangeoverGateLacksQuorum
        expr: |
          max by (chain_id) (
            changeover_present_power{set="waiting"} - changeover_quorum_power{set="waiting"}
            unless on (chain_id, job, instance) changeover:outdated
          ) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The new set of {{ $labels.chain_id }} has lacked a ready quorum for hours"
          description: "`changeover status` names who is missing. The old set carries on meanwhile."

      - alert: ChangeoverUpdateHeld
        expr: min by (chain_id) (changeover_update_held unless on (chain_id, job, instance) changeover:outdated) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain_id }} is holding back a set that lacks a live quorum"
          description: "The chain runs on an outdated set until over two-thirds of the next is online. `changeover status` names who is missing."

      - alert: ChangeoverSourceLost
        expr: min by (chain_id) (changeover_source_alarm unless on (chain_id, job, instance) changeover:outdated) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The source of the validators of {{ $labels.chain_id }} is lost or silent"
          description: "Run `changeover doctor`."

      - alert: ChangeoverLinkInTrouble
        expr: changeover_link_state{state=~"behind|expiring|frozen"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The link to {{ $labels.link }} is {{ $labels.state }}"
          description: "Run `changeover doctor` with the courier's configuration."

  - name: changeover-node
    rules:
      - alert: ChangeoverNodeNotSyncing
        expr: |
          changeover_node_stage{stage="joining"} == 1
          and ignoring (stage) changes(changeover_node_state_fetched_bytes[10m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has stopped fetching state"
          description: "Run `changeover doctor --home` on it."

      - alert: ChangeoverNodeBehind
        expr: changeover_node_stage{stage="catching_up"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not at the tip"
          description: "Run `changeover doctor --home` on it."

      - alert: ChangeoverValidatorUnheard
        expr: |
          changeover_node_validator{state=~"missing|silent|shed"} == 1
          and ignoring (set, state, stage) changeover_node_stage{stage=~"uncounted|ready"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is ready, but the chain has it as {{ $labels.state }}"
          description: "Check its signer, and run `changeover doctor --home` on it."

      - alert: ChangeoverSignaturesWithheld
        expr: changeover_node_signatures_withheld{cause!="catching_up"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The signing guard of {{ $labels.instance }} is withholding signatures: {{ $labels.cause }}"
          description: "Run `changeover doctor --home` on it, and read docs/reference/signing-guard.md."

  - name: changeover-courier
    rules:
      - alert: ChangeoverCourierNeedsAction
        expr: changeover_courier_at_risk{risk=~"no_funds|expiring|expired|frozen|hijacked"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain }}, {{ $labels.subject }}: {{ $labels.risk }}"
          description: The courier's /status has the detail, and docs/reference/courier.md the remedy.

      - alert: ChangeoverCourierHeldBack
        expr: max without (risk) (changeover_courier_at_risk{risk=~"rationed|capped"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain }}, {{ $labels.subject }}: a budget is leaving some waiting"
          description: Packets may expire. Start a relayer on that link, or raise daily_gas. See docs/reference/courier.md.

      # Without its label, so that a risk which keeps changing its cause still counts as lasting.
      - alert: ChangeoverCourierAtRisk
        expr: max without (risk) (changeover_courier_at_risk{risk!~"unlaunched|epoch"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.chain }}, {{ $labels.subject }}: at risk"
          description: The courier's /status has the detail, and docs/reference/courier.md the remedy.

      - alert: ChangeoverNoCourier
        expr: |
          absent(changeover_courier_transactions_total) and on () count(
            changeover_phase{phase=~"planned|awaiting_readiness|armed|committed|switched"} == 1
            unless on (chain_id, job, instance) changeover:outdated
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A changeover is under way, and no courier is reporting
          description: Start one, with status_addr set. If you only run a node, delete this rule.
