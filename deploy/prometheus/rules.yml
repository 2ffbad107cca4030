# Each alert has an entry under its name in docs/operate/runbook.md. The rules cover one fleet,
# whose targets have the job lodestar and the labels instance, role, region and, with several shards, shard.
groups:
  - name: lodestar
    rules:
      - record: region:lodestar_reads:rate1m
        expr: sum by (region) (rate(lodestar_reads_total[1m]))
      # Marked-stale, refused, or fresh after more than 250 ms.
      - record: region:lodestar_reads_not_fresh:rate1m
        expr: |
          sum by (region) (rate(lodestar_reads_total{outcome=~"stale|refused"}[1m]))
          + sum by (region) (rate(lodestar_read_wait_seconds_count[1m]))
          - sum by (region) (rate(lodestar_read_wait_seconds_bucket{le="0.25"}[1m]))

      # Promises
      - alert: LodestarBudgetViolated
        expr: |
          increase(lodestar_origin_rejected_reads_total[1h]) > 0
          or lodestar_origin_rejected_reads_total > 0 unless lodestar_origin_rejected_reads_total offset 1h
        labels: {severity: critical}
        annotations:
          summary: "The origin has rejected reads that exceeded its budget."
      - alert: LodestarAuditMismatch
        expr: sum by (family, region) (increase(lodestar_audit_comparisons_total{cache="lodestar", result="mismatch"}[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} returned a value of {{ $labels.family }} as fresh that the database had replaced."
      - alert: LodestarAuditStalled
        expr: |
          sum by (region) (increase(lodestar_audit_comparisons_total{cache="lodestar", result=~"match|mismatch"}[5m])) == 0
          or up{job="lodestar-audit"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The audit is down, or can compare no reply of a region, so it would miss a wrong value."
      - alert: LodestarReadsNotFresh
        expr: region:lodestar_reads_not_fresh:rate1m / region:lodestar_reads:rate1m > 0.001
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads in {{ $labels.region }} get no fresh answer within 250 ms."
      - alert: LodestarFreshTargetMissed
        expr: |
          sum_over_time(region:lodestar_reads_not_fresh:rate1m[1h])
          / sum_over_time(region:lodestar_reads:rate1m[1h]) > 0.0001
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over the last hour, fewer than 99.99% of the reads in {{ $labels.region }} were fresh within 250 ms."
      - alert: LodestarProofExpired
        expr: count by (region) (lodestar_proof_age_seconds >= 1.9 unless on (instance) lodestar_partitions{state="restoring"} > 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Cache nodes in {{ $labels.region }} that cannot prove their entries fresh: {{ $value }}."
      - alert: LodestarWritesFailing
        expr: |
          sum by (region) (rate(lodestar_writes_total{outcome=~"refused|unknown"}[1m]))
          / sum by (region) (rate(lodestar_writes_total[1m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the writes in {{ $labels.region }} are refused or have an unknown result."

      # Roles
      - alert: LodestarRegionDown
        expr: |
          count by (region, shard) (up{job="lodestar", role="cache"} unless lodestar_ready == 1)
          / count by (region, shard) (up{job="lodestar", role="cache"}) > 1 / 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the cache nodes in {{ $labels.region }} are down or not ready."
      - alert: LodestarOriginDown
        expr: |
          count by (shard) (up{job="lodestar", role="origin"})
          unless count by (shard) (lodestar_ready{role="origin"} == 1 unless lodestar_origin_active == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No origin replica is active and ready, so writes and misses are refused."
      - alert: LodestarOriginHasNoStandby
        expr: |
          count by (shard) (up{job="lodestar", role="origin"}) > 1
          unless count by (shard) (lodestar_ready == 1 and lodestar_origin_active == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No origin replica is ready to take over from the active one."
      - alert: LodestarOriginKeepsMoving
        expr: sum by (shard) (changes(lodestar_origin_active[30m])) >= 10
        labels: {severity: warning}
        annotations:
          summary: "Origin replicas have changed roles {{ $value }} times in 30 minutes."
      - alert: LodestarLogHasNoLeader
        expr: count by (shard) (up{job="lodestar", role="log"}) unless count by (shard) (lodestar_log_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No log replica is the leader, so writes stop and proofs expire."
      - alert: LodestarPermitsMissing
        expr: |
          (sum by (shard) (lodestar_admission_permits) or 0 * max by (shard) (lodestar_origin_budget))
          / max by (shard) (lodestar_origin_budget) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The admission servers hold only {{ $value | humanizePercentage }} of the budget."
      - alert: LodestarProcessDown
        expr: up{job="lodestar"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: LodestarProcessNotReady
        expr: lodestar_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready."
      - alert: LodestarProcessRestarting
        expr: changes(process_start_time_seconds{job="lodestar"}[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 30 minutes."
      - alert: LodestarTargetsMissing
        expr: absent(up{job="lodestar", role="cache"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus knows no cache node, so the other alerts cannot fire."

      # Gateways
      - alert: LodestarGatewayFailing
        expr: |
          sum by (instance) (rate(lodestar_gateway_reads_total{outcome=~"stale|refused"}[1m]))
          / sum by (instance) (rate(lodestar_gateway_reads_total[1m])) > 0.001
          or sum by (instance) (rate(lodestar_gateway_writes_total{outcome=~"refused|unknown"}[1m]))
          / sum by (instance) (rate(lodestar_gateway_writes_total[1m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $value | humanizePercentage }} of its reads or of its writes."
      - alert: LodestarGatewaysSaturated
        expr: max by (region) (lodestar_gateway_weight) < 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No gateway in {{ $labels.region }} has spare capacity."

      # Capacity and recovery
      - alert: LodestarBudgetNearlyExhausted
        expr: rate(lodestar_origin_audited_reads_total[1m]) / lodestar_origin_budget > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Origin reads use {{ $value | humanizePercentage }} of the budget."
      - alert: LodestarWarmUpStalled
        expr: lodestar_partitions{state="warming"} > 0 and on (instance) rate(lodestar_transfer_received_bytes_total[1m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} cold partitions and receives no data."
      - alert: LodestarLogGap
        expr: increase(lodestar_log_gaps_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} met a gap in the log and discarded entries."
      - alert: LodestarSnapshotErrors
        expr: increase(lodestar_snapshot_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not {{ $labels.operation }} a snapshot."

      # PostgreSQL
      - alert: LodestarPostgresSlotLag
        expr: lodestar_postgres_slot_lag_bytes > 4 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The replication slot keeps {{ $value | humanize1024 }}B of WAL on the database's disk."
      - alert: LodestarPostgresBehind
        expr: lodestar_postgres_progress_age_seconds > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The origin decodes no progress marker, so no read can be proved fresh."
      - alert: LodestarPostgresStandbyMissing
        expr: lodestar_postgres_missing_standbys > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A promotable standby acknowledges no marker, so reads are refused until it returns or is withdrawn."

      # Security
      - alert: LodestarCertificateExpiring
        expr: min by (role) (lodestar_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of the {{ $labels.role }} role expires in {{ $value | humanizeDuration }}."
      - alert: LodestarCredentialReloadFailing
        expr: increase(lodestar_credential_reload_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not load its changed certificates or credentials, and after a minute accepts only the credentials that its file shows."
      - alert: LodestarAuthenticationFailures
        expr: sum by (role, region) (rate(lodestar_auth_failures_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} role in {{ $labels.region }} rejects {{ $value | humanize }} credentials a second."
