# Prometheus alert rules for one validator, under any source and on any kind of node. They need `changeover view`, and this job:
#
#   - job_name: validator
#     scrape_interval: 10s
#     metrics_path: /view/metrics
#     params: {validator: [YOUR_VALCONS_ADDRESS]}
#     static_configs: [{targets: ["localhost:3004"]}]
groups:
  - name: changeover-validator
    rules:
      - alert: SignerSilent
        expr: changeover_signer_silent_blocks >= 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.validator }} has missed the last {{ $value }} blocks of {{ $labels.chain_id }}"
          description: "Check its node and its signer, and run `changeover doctor --home` on it."

      - alert: SignerMissingBlocks
        expr: increase(changeover_signer_missed_blocks_total[10m]) / delta(changeover_signer_height[10m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }} is missing over a tenth of the blocks of {{ $labels.chain_id }}"
          description: Its votes come late. Check its peers, its disk and its clock.

      # One that waits for a handoff has never been active, and raises nothing.
      - alert: SignerRemoved
        expr: changeover_signer_active == 0 and max_over_time(changeover_signer_active[1d]) == 1 unless changeover_signer_jailed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }} has left the active set of {{ $labels.chain_id }}"
          description: "`changeover status` says why. If it was meant to, delete its job."

      - alert: SignerJailed
        expr: changeover_signer_jailed == 1 unless changeover_signer_tombstoned == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.validator }} is jailed on {{ $labels.chain_id }}"
          description: Bring its node back. If it is staked, here or on a provider, unjail it there.

      - alert: SignerTombstoned
        expr: changeover_signer_tombstoned == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.validator }} has signed twice on {{ $labels.chain_id }}"
          description: Stop every node that has its key. That key can never sign here again.

      - alert: SignerUnpaid
        expr: sum without (denom) (changes(changeover_signer_earned[1h])) == 0 and changeover_signer_active == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }} has stopped earning on {{ $labels.chain_id }}"
          description: "Check its payee in `/changeover/v1/signers`, and the pay in the latest plan."

      - alert: SignerChainStalled
        expr: changes(changeover_signer_height[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node behind {{ $labels.instance }} gets no new blocks of {{ $labels.chain_id }}"
          description: "Either that node is stuck, or the chain has stalled. `changeover status` names who is silent."

      - alert: SignerUnwatched
        expr: absent(changeover_signer_active)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No view reports on the validator
          description: "`changeover view` or its node is down or behind, so no other alert here can fire."
