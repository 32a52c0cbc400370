# Generated from fedvault.monitor.conditions; `fedvault monitor` serves it as /alerts.yml.
groups:
  - name: fedvault
    rules:
      - alert: FedvaultMonitorDown
        expr: up{job="fedvault"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The monitor does not answer, so no other alert can fire."}
      - alert: FedvaultConditionUnknown
        expr: sum without (condition) (fedvault_condition_unknown) > 0 unless ignoring (condition) fedvault_condition{condition=~"no_quorum|access_refused"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The monitor cannot evaluate some conditions. Run fedvault doctor."}
      - alert: FedvaultAccessRefused
        expr: fedvault_problem{condition="access_refused"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The validators refuse this home's key{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultNoQuorum
        expr: fedvault_problem{condition="no_quorum"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No quorum of validators answers{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultQuorumAtRisk
        expr: fedvault_problem{condition="quorum_at_risk"}
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One more failed validator stops the ledger{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultServerDown
        expr: fedvault_problem{condition="server_down"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "An own server does not answer{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultServerRecovering
        expr: fedvault_problem{condition="server_recovering"}
        for: 20m
        labels: {severity: critical}
        annotations: {summary: "An own server has not caught up{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultServerLagging
        expr: fedvault_problem{condition="server_lagging"}
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An own server is over 20 blocks behind{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultServerUnreachable
        expr: fedvault_problem{condition="server_unreachable"}
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Other members cannot reach an own server that runs{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultLostNodeRunning
        expr: fedvault_problem{condition="lost_node_running"}
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "An own storage node runs, but is declared lost{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultDiskFault
        expr: fedvault_problem{condition="disk_fault"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "An own server cannot write, or its disk was replaced{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultDiskAlmostFull
        expr: fedvault_problem{condition="disk_almost_full"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An own server without shards has under 1 GB free{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultStorageAlmostFull
        expr: fedvault_problem{condition="storage_almost_full"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An own storage node refuses updates, or has under 10% free{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultShardsDamaged
        expr: fedvault_problem{condition="shards_damaged"}
        for: 60m
        labels: {severity: warning}
        annotations: {summary: "An own storage node has missing or corrupt shards{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultStorageDataLost
        expr: fedvault_problem{condition="storage_data_lost"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "An own storage node found its disk empty in the last day{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultArchiveFault
        expr: fedvault_problem{condition="archive_fault"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An own storage node's archive is slow, or fails{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultClockSkew
        expr: fedvault_problem{condition="clock_skew"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An own clock is over 2 s from the validators' median{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultPeerDown
        expr: fedvault_problem{condition="peer_down"}
        for: 60m
        labels: {severity: warning}
        annotations: {summary: "Another member's server is not ready, or cannot write{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultTooFewNodes
        expr: fedvault_problem{condition="too_few_nodes"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Too few storage nodes can take a new blob{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultTooFewAggregators
        expr: fedvault_problem{condition="too_few_aggregators"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Too few aggregators are ready to certify a model{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultTooFewInspectors
        expr: fedvault_problem{condition="too_few_inspectors"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Too few inspectors are ready to approve an update{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultBlobsUnreadable
        expr: fedvault_problem{condition="blobs_unreadable"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Stored updates or models are unreadable{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultBlobsDegraded
        expr: fedvault_problem{condition="blobs_degraded"}
        for: 60m
        labels: {severity: warning}
        annotations: {summary: "Stored updates or models lack shards{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultStoreFillingUp
        expr: fedvault_problem{condition="store_filling_up"}
        for: 60m
        labels: {severity: warning}
        annotations: {summary: "The store will refuse updates within 28 days{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultParityCheckFailed
        expr: fedvault_problem{condition="parity_check_failed"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A storage node lacks its shards, or others lie about it{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultRoundOverdue
        expr: fedvault_problem{condition="round_overdue"}
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A round is still open a whole deadline after it was due{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultModelOverdue
        expr: fedvault_problem{condition="model_overdue"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A round has no model half a deadline after its close{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultRoundsMissed
        expr: fedvault_problem{condition="rounds_missed"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "This member had no usable update in the last 3 rounds{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultPeerRoundsMissed
        expr: fedvault_problem{condition="peer_rounds_missed"}
        for: 0m
        labels: {severity: info}
        annotations: {summary: "Another member had no usable update in the last 3 rounds{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultModelDisputed
        expr: fedvault_problem{condition="model_disputed"}
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "An auditor's replay does not match a certified model{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultExclusionUnconfirmed
        expr: fedvault_problem{condition="exclusion_unconfirmed"}
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "An update that was excluded as unreadable is readable{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultInputRevoked
        expr: fedvault_problem{condition="input_revoked"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "An update in a latest or tagged model has been revoked{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultModelRetracted
        expr: fedvault_problem{condition="model_retracted"}
        for: 0m
        labels: {severity: info}
        annotations: {summary: "A latest or tagged model has a revoked input, or is rolled back{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultAuditLagging
        expr: fedvault_problem{condition="audit_lagging"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The auditors' results are over 3 rounds behind{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultRoundUnreplayed
        expr: fedvault_problem{condition="round_unreplayed"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Nobody has replayed a masked round{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultClientKeyOutdated
        expr: fedvault_problem{condition="client_key_outdated"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The ledger has another client key than this home{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultProposalOpen
        expr: fedvault_problem{condition="proposal_open"}
        for: 0m
        labels: {severity: info}
        annotations: {summary: "A proposal awaits approvals{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultOwnKeyChanged
        expr: fedvault_problem{condition="own_key_changed"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "An own key or address has changed{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultPeerKeyChanged
        expr: fedvault_problem{condition="peer_key_changed"}
        for: 0m
        labels: {severity: info}
        annotations: {summary: "Another organization has joined, or changed a key or address{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultNewReader
        expr: fedvault_problem{condition="new_reader"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "Another party was given access to updates{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultNodeDeclaredLost
        expr: fedvault_problem{condition="node_declared_lost"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "An own storage node was declared lost{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultEvidenceAgainstUs
        expr: fedvault_problem{condition="evidence_against_us"}
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "An own key signed conflicting statements{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
      - alert: FedvaultNewEvidence
        expr: fedvault_problem{condition="new_evidence"}
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "Another member's key signed conflicting statements{{ with $labels.subject }}: {{ . }}{{ end }}. Run fedvault doctor."}
