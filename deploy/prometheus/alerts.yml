groups:
  - name: fedvault
    rules:
      - alert: FedvaultMonitorDown
        expr: up{job="fedvault"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "fedvault monitor does not answer, so no other alert can fire."
      - alert: FedvaultNoQuorum
        expr: fedvault_ledger_quorum == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No quorum of validators answers. Run fedvault doctor."
      - alert: FedvaultQuorumAtRisk
        expr: fedvault_validator_down_validators >= on(instance) group_left fedvault_ledger_fault_limit
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more failed validator stops the ledger."
      - alert: FedvaultServerDown
        expr: fedvault_server_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} does not answer."
      - alert: FedvaultServerRecovering
        expr: fedvault_server_up == 1 and fedvault_server_ready == 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has not caught up."
      - alert: FedvaultServerLagging
        expr: fedvault_server_lag_blocks > 20 and fedvault_server_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is {{ $value }} blocks behind."
      - alert: FedvaultRoundOverdue
        expr: fedvault_round_age_seconds > 2 * fedvault_round_deadline_seconds and fedvault_round_closed == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The round is still open after two deadlines, so too few members have submitted."
      - alert: FedvaultModelOverdue
        expr: fedvault_round_closed == 1 and changes(fedvault_round_number[5m]) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The round is closed but has no model. Check the aggregators' logs and disks, and storage capacity."
      - alert: FedvaultEvidenceAgainstUs
        expr: fedvault_ledger_own_evidence_records > min_over_time(fedvault_ledger_own_evidence_records[1h])
        labels: {severity: critical}
        annotations:
          summary: "A key of this member signed conflicting statements. It may be stolen."
      - alert: FedvaultNewEvidence
        expr: fedvault_ledger_evidence_records > min_over_time(fedvault_ledger_evidence_records[1h])
        labels: {severity: warning}
        annotations:
          summary: "The ledger has new evidence. Run fedvault evidence list."
      - alert: FedvaultNodeDeclaredLost
        expr: fedvault_ledger_own_storage_nodes{state="lost"} > min_over_time(fedvault_ledger_own_storage_nodes{state="lost"}[1h])
        labels: {severity: warning}
        annotations:
          summary: "A storage node of this member was declared lost. Add a replacement."
      - alert: FedvaultStorageAlmostFull
        expr: fedvault_storage_free_bytes <= 0.1 * (fedvault_storage_free_bytes + fedvault_storage_used_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has under 10% of its capacity free."
      - alert: FedvaultShardsDamaged
        expr: fedvault_storage_damaged_shards > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has had damaged shards for an hour."
      - alert: FedvaultClockSkew
        expr: abs(fedvault_server_clock_offset_seconds) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of {{ $labels.server }} and the monitor differ."
