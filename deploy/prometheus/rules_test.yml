# Run with `promtool test rules rules_test.yml`. A check without exp_alerts expects no alert.
rule_files:
  - rules.yml
evaluation_interval: 10s

tests:
  - name: one rejected read alerts for an hour
    interval: 1m
    input_series:
      - {series: 'lodestar_origin_rejected_reads_total{instance="a"}', values: 0x90 1x90}
    alert_rule_test:
      - {alertname: LodestarBudgetViolated, eval_time: 90m}
      - alertname: LodestarBudgetViolated
        eval_time: 91m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The origin has rejected reads that exceeded its budget."}
      - {alertname: LodestarBudgetViolated, eval_time: 160m}

  - name: a rejection before the first scrape counts
    interval: 1m
    input_series:
      - {series: 'lodestar_origin_rejected_reads_total{instance="a"}', values: _ _ 5x90}
    alert_rule_test:
      - {alertname: LodestarBudgetViolated, eval_time: 1m}
      - alertname: LodestarBudgetViolated
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The origin has rejected reads that exceeded its budget."}
      - {alertname: LodestarBudgetViolated, eval_time: 70m}

  - name: stale, refused and slow reads all count
    interval: 10s
    input_series:
      - {series: 'lodestar_reads_total{region="r0", outcome="local"}', values: 0+99800x30}
      - {series: 'lodestar_reads_total{region="r0", outcome="stale"}', values: 0+100x30}
      - {series: 'lodestar_reads_total{region="r0", outcome="refused"}', values: 0+100x30}
      - {series: 'lodestar_read_wait_seconds_count{region="r0"}', values: 0+5000x30}
      - {series: 'lodestar_read_wait_seconds_bucket{region="r0", le="0.25"}', values: 0+4800x30}
      - {series: 'lodestar_reads_total{region="r1", outcome="local"}', values: 0+100000x30}
      - {series: 'lodestar_reads_total{region="r1", outcome="stale"}', values: 0x30}
      - {series: 'lodestar_reads_total{region="r1", outcome="refused"}', values: 0x30}
      - {series: 'lodestar_read_wait_seconds_count{region="r1"}', values: 0+5000x30}
      - {series: 'lodestar_read_wait_seconds_bucket{region="r1", le="0.25"}', values: 0+4950x30}
    alert_rule_test:
      - {alertname: LodestarReadsNotFresh, eval_time: 1m}
      - alertname: LodestarReadsNotFresh
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, region: r0}
            exp_annotations: {summary: "0.4% of the reads in r0 get no fresh answer within 250 ms."}

  - name: a small lasting loss misses the target
    interval: 10s
    input_series:
      - {series: 'lodestar_reads_total{region="r0", outcome="local"}', values: 0+99980x130}
      - {series: 'lodestar_reads_total{region="r0", outcome="stale"}', values: 0x130}
      - {series: 'lodestar_reads_total{region="r0", outcome="refused"}', values: 0+20x130}
      - {series: 'lodestar_read_wait_seconds_count{region="r0"}', values: 0x130}
      - {series: 'lodestar_read_wait_seconds_bucket{region="r0", le="0.25"}', values: 0x130}
      - {series: 'lodestar_reads_total{region="r1", outcome="local"}', values: 0+99995x130}
      - {series: 'lodestar_reads_total{region="r1", outcome="stale"}', values: 0x130}
      - {series: 'lodestar_reads_total{region="r1", outcome="refused"}', values: 0+5x130}
      - {series: 'lodestar_read_wait_seconds_count{region="r1"}', values: 0x130}
      - {series: 'lodestar_read_wait_seconds_bucket{region="r1", le="0.25"}', values: 0x130}
    alert_rule_test:
      - {alertname: LodestarFreshTargetMissed, eval_time: 14m}
      - alertname: LodestarFreshTargetMissed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, region: r0}
            exp_annotations: {summary: "Over the last hour, fewer than 99.99% of the reads in r0 were fresh within 250 ms."}

  - name: a restoring node needs no proof
    interval: 10s
    input_series:
      - {series: 'lodestar_proof_age_seconds{region="r0", instance="a"}', values: 0.1x5 2+10x9}
      - {series: 'lodestar_proof_age_seconds{region="r0", instance="b"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf}
      - {series: 'lodestar_partitions{instance="b", state="restoring"}', values: 4x15}
      - {series: 'lodestar_proof_age_seconds{region="r0", instance="c"}', values: 1.8x15}
    alert_rule_test:
      - {alertname: LodestarProofExpired, eval_time: 80s}
      - alertname: LodestarProofExpired
        eval_time: 100s
        exp_alerts:
          - exp_labels: {severity: critical, region: r0}
            exp_annotations: {summary: "Cache nodes in r0 that cannot prove their entries fresh: 1."}

  - name: refused and unknown writes both count
    interval: 10s
    input_series:
      - {series: 'lodestar_writes_total{region="r0", outcome="acknowledged"}', values: 0+984x30}
      - {series: 'lodestar_writes_total{region="r0", outcome="refused"}', values: 0+8x30}
      - {series: 'lodestar_writes_total{region="r0", outcome="unknown"}', values: 0+8x30}
    alert_rule_test:
      - {alertname: LodestarWritesFailing, eval_time: 2m}
      - alertname: LodestarWritesFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, region: r0}
            exp_annotations: {summary: "1.6% of the writes in r0 are refused or have an unknown result."}

  - name: a third of a region is tolerated
    interval: 10s
    input_series:
      - {series: 'up{job="lodestar", role="cache", region="r0", instance="a"}', values: 0x30}
      - {series: 'up{job="lodestar", role="cache", region="r0", instance="b"}', values: 1x30}
      - {series: 'up{job="lodestar", role="cache", region="r0", instance="c"}', values: 1x30}
      - {series: 'lodestar_ready{job="lodestar", role="cache", region="r0", instance="b"}', values: 1x12 0x17}
      - {series: 'lodestar_ready{job="lodestar", role="cache", region="r0", instance="c"}', values: 1x30}
    alert_rule_test:
      - {alertname: LodestarRegionDown, eval_time: 3m}
      - alertname: LodestarRegionDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, region: r0}
            exp_annotations: {summary: "66.67% of the cache nodes in r0 are down or not ready."}

  - name: an origin that is not ready is down
    interval: 10s
    input_series:
      - {series: 'up{job="lodestar", role="origin"}', values: 1x20}
      - {series: 'lodestar_ready{job="lodestar", role="origin"}', values: 1x5 0x14}
    alert_rule_test:
      - {alertname: LodestarOriginDown, eval_time: 80s}
      - alertname: LodestarOriginDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No origin replica is active and ready, so writes and misses are refused."}
      - {alertname: LodestarOriginHasNoStandby, eval_time: 6m}

  - name: a failover is no outage, but a ready standby alone is
    interval: 1m
    input_series:
      - {series: 'up{job="lodestar", role="origin", instance="a"}', values: 1x2 0x20}
      - {series: 'lodestar_ready{job="lodestar", role="origin", instance="a"}', values: 1x2 stale}
      - {series: 'lodestar_origin_active{job="lodestar", role="origin", instance="a"}', values: 1x2 stale}
      - {series: 'up{job="lodestar", role="origin", instance="b"}', values: 1x23}
      - {series: 'lodestar_ready{job="lodestar", role="origin", instance="b"}', values: 1x23}
      - {series: 'lodestar_origin_active{job="lodestar", role="origin", instance="b"}', values: 0x2 1x9 0x10}
    alert_rule_test:
      - {alertname: LodestarOriginDown, eval_time: 10m}
      - {alertname: LodestarOriginHasNoStandby, eval_time: 7m}
      - alertname: LodestarOriginHasNoStandby
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No origin replica is ready to take over from the active one."}
      - alertname: LodestarOriginDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No origin replica is active and ready, so writes and misses are refused."}

  - name: five moves of the origin alert
    interval: 1m
    input_series:
      - {series: 'lodestar_origin_active{instance="a"}', values: 1 0 1 0 1 0x10}
      - {series: 'lodestar_origin_active{instance="b"}', values: 0 1 0 1 0 1x10}
    alert_rule_test:
      - {alertname: LodestarOriginKeepsMoving, eval_time: 4m}
      - alertname: LodestarOriginKeepsMoving
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Origin replicas have changed roles 10 times in 30 minutes."}

  - name: an election does not alert
    interval: 10s
    input_series:
      - {series: 'up{job="lodestar", role="log"}', values: 1x20}
      - {series: 'lodestar_log_is_leader{instance="a"}', values: 1 0 0 1x5 0x12}
    alert_rule_test:
      - {alertname: LodestarLogHasNoLeader, eval_time: 1m}
      - alertname: LodestarLogHasNoLeader
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No log replica is the leader, so writes stop and proofs expire."}

  - name: a healthy shard hides no fault of another
    interval: 10s
    input_series:
      - {series: 'up{job="lodestar", role="log", shard="0"}', values: 1x20}
      - {series: 'up{job="lodestar", role="log", shard="1"}', values: 1x20}
      - {series: 'lodestar_log_is_leader{shard="0"}', values: 1x20}
      - {series: 'lodestar_origin_budget{shard="0"}', values: 500x20}
      - {series: 'lodestar_origin_budget{shard="1"}', values: 500x20}
      - {series: 'lodestar_admission_permits{shard="0"}', values: 500x20}
    alert_rule_test:
      - alertname: LodestarLogHasNoLeader
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "No log replica is the leader, so writes stop and proofs expire."}
      - alertname: LodestarPermitsMissing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "The admission servers hold only 0% of the budget."}

  - name: no admission server reports permits
    interval: 10s
    input_series:
      - {series: 'lodestar_origin_budget{}', values: 1000x30}
      - {series: 'lodestar_admission_permits{instance="a"}', values: 1000x6 stale}
    alert_rule_test:
      - {alertname: LodestarPermitsMissing, eval_time: 2m}
      - alertname: LodestarPermitsMissing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The admission servers hold only 0% of the budget."}

  - name: a restart does not alert
    interval: 10s
    input_series:
      - {series: 'up{job="lodestar", instance="a"}', values: 0x9 1 0x20}
    alert_rule_test:
      - {alertname: LodestarProcessDown, eval_time: 3m}
      - alertname: LodestarProcessDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: lodestar, instance: a}
            exp_annotations: {summary: "a cannot be scraped."}

  - name: a process stays not ready
    interval: 10s
    input_series:
      - {series: 'lodestar_ready{instance="a"}', values: 0x40}
    alert_rule_test:
      - {alertname: LodestarProcessNotReady, eval_time: 4m}
      - alertname: LodestarProcessNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a runs but is not ready."}

  - name: the third restart alerts
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="lodestar", instance="a"}', values: 1 2 3 3 4x40}
    alert_rule_test:
      - {alertname: LodestarProcessRestarting, eval_time: 3m}
      - alertname: LodestarProcessRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: lodestar, instance: a}
            exp_annotations: {summary: "a has restarted 3 times in 30 minutes."}
      - {alertname: LodestarProcessRestarting, eval_time: 40m}

  - name: discovery lists no cache node
    interval: 10s
    input_series:
      - {series: 'up{job="lodestar", role="cache", region="r0", instance="a"}', values: 1x6 stale}
    alert_rule_test:
      - {alertname: LodestarTargetsMissing, eval_time: 3m}
      - alertname: LodestarTargetsMissing
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: lodestar, role: cache}
            exp_annotations: {summary: "Prometheus knows no cache node, so the other alerts cannot fire."}

  - name: origin reads stay near the budget
    interval: 10s
    input_series:
      - {series: 'lodestar_origin_audited_reads_total{instance="a"}', values: 0+7000x40 289000+9000x50}
      - {series: 'lodestar_origin_budget{instance="a"}', values: 1000x92}
    alert_rule_test:
      - {alertname: LodestarBudgetNearlyExhausted, eval_time: 11m}
      - alertname: LodestarBudgetNearlyExhausted
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Origin reads use 90% of the budget."}

  - name: a slow transfer is not stalled
    interval: 10s
    input_series:
      - {series: 'lodestar_partitions{state="warming", instance="a"}', values: 7x150}
      - {series: 'lodestar_transfer_received_bytes_total{instance="a"}', values: 0+1x70 70x80}
    alert_rule_test:
      - {alertname: LodestarWarmUpStalled, eval_time: 21m}
      - alertname: LodestarWarmUpStalled
        eval_time: 24m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, state: warming}
            exp_annotations: {summary: "a has 7 cold partitions and receives no data."}

  - name: a gap alerts for 15 minutes
    interval: 1m
    input_series:
      - {series: 'lodestar_log_gaps_total{instance="a"}', values: 0x2 1x30}
    alert_rule_test:
      - {alertname: LodestarLogGap, eval_time: 2m}
      - alertname: LodestarLogGap
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a met a gap in the log and discarded entries."}
      - {alertname: LodestarLogGap, eval_time: 25m}

  - name: a slot that stays large alerts
    interval: 1m
    input_series:
      - {series: 'lodestar_postgres_slot_lag_bytes{}', values: 0 5368709120x2 1000 5368709120x10}
    alert_rule_test:
      - {alertname: LodestarPostgresSlotLag, eval_time: 8m}
      - alertname: LodestarPostgresSlotLag
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The replication slot keeps 5GiB of WAL on the database's disk."}

  - name: one large transaction does not alert
    interval: 10s
    input_series:
      - {series: 'lodestar_postgres_progress_age_seconds{}', values: 0 8 0x4 10+10x12}
    alert_rule_test:
      - {alertname: LodestarPostgresBehind, eval_time: 1m}
      - alertname: LodestarPostgresBehind
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The origin decodes no progress marker, so no read can be proved fresh."}

  - name: a standby that reconnects is not missing
    interval: 5s
    input_series:
      - {series: 'lodestar_postgres_missing_standbys{}', values: 0x11 1 0x11 1x24}
    alert_rule_test:
      - {alertname: LodestarPostgresStandbyMissing, eval_time: 1m}
      - alertname: LodestarPostgresStandbyMissing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A promotable standby acknowledges no marker, so reads are refused until it returns or is withdrawn."}

  - name: a snapshot error names its operation
    interval: 1m
    input_series:
      - {series: 'lodestar_snapshot_errors_total{instance="a", operation="write"}', values: 0x2 1x30}
    alert_rule_test:
      - {alertname: LodestarSnapshotErrors, eval_time: 2m}
      - alertname: LodestarSnapshotErrors
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, operation: write}
            exp_annotations: {summary: "a could not write a snapshot."}
      - {alertname: LodestarSnapshotErrors, eval_time: 25m}

  - name: the earliest certificate of a role counts
    interval: 1m
    input_series:
      - {series: 'lodestar_certificate_expiry_timestamp_seconds{role="log", instance="a"}', values: 1210200x30}
      - {series: 'lodestar_certificate_expiry_timestamp_seconds{role="log", instance="b"}', values: 9000000x30}
    alert_rule_test:
      - {alertname: LodestarCertificateExpiring, eval_time: 19m}
      - alertname: LodestarCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, role: log}
            exp_annotations: {summary: "A certificate of the log role expires in 13d 23h 40m 0s."}

  - name: a failed reload alerts
    interval: 1m
    input_series:
      - {series: 'lodestar_credential_reload_errors_total{instance="a"}', values: 0x2 1x30}
    alert_rule_test:
      - {alertname: LodestarCredentialReloadFailing, eval_time: 2m}
      - alertname: LodestarCredentialReloadFailing
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a could not load its changed certificates or credentials, and after a minute accepts only the credentials that its file shows."}
      - {alertname: LodestarCredentialReloadFailing, eval_time: 25m}

  - name: failures add up across nodes
    interval: 1m
    input_series:
      - {series: 'lodestar_auth_failures_total{role="cache", region="r0", instance="a"}', values: 0+48x20}
      - {series: 'lodestar_auth_failures_total{role="cache", region="r0", instance="b"}', values: 0+48x20}
    alert_rule_test:
      - {alertname: LodestarAuthenticationFailures, eval_time: 10m}
      - alertname: LodestarAuthenticationFailures
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, role: cache, region: r0}
            exp_annotations: {summary: "The cache role in r0 rejects 1.6 credentials a second."}

  - name: gateways
    interval: 10s
    input_series:
      - {series: 'lodestar_gateway_reads_total{instance="a", outcome="local"}', values: 0+99x60}
      - {series: 'lodestar_gateway_reads_total{instance="a", outcome="refused"}', values: 0+1x60}
      - {series: 'lodestar_gateway_writes_total{instance="b", outcome="unknown"}', values: 0+1x60}
      - {series: 'lodestar_gateway_reads_total{instance="c", outcome="peer"}', values: 0+9999x60}
      - {series: 'lodestar_gateway_reads_total{instance="c", outcome="refused"}', values: 0+1x60}
      - {series: 'lodestar_gateway_weight{instance="a", region="us"}', values: 0.1x60}
      - {series: 'lodestar_gateway_weight{instance="b", region="eu"}', values: 0.1x60}
      - {series: 'lodestar_gateway_weight{instance="c", region="eu"}', values: 1x60}
    alert_rule_test:
      - alertname: LodestarGatewayFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a fails 1% of its reads or of its writes."}
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: {summary: "b fails 100% of its reads or of its writes."}
      - alertname: LodestarGatewaysSaturated
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, region: us}
            exp_annotations: {summary: "No gateway in us has spare capacity."}

  - name: audit
    interval: 10s
    input_series:
      - {series: 'lodestar_audit_comparisons_total{family="price", cache="lodestar", region="us", result="match"}', values: 0+10x90}
      - {series: 'lodestar_audit_comparisons_total{family="price", cache="lodestar", region="us", result="mismatch"}', values: 0x11 1x78}
      - {series: 'lodestar_audit_comparisons_total{family="price", cache="lodestar", region="eu", result="match"}', values: 0x90}
      - {series: 'lodestar_audit_comparisons_total{family="price", cache="lodestar", region="eu", result="refused"}', values: 0+10x90}
      - {series: 'lodestar_audit_comparisons_total{family="price", cache="redis", result="mismatch"}', values: 0+1x90}
      - {series: 'up{job="lodestar-audit", instance="a"}', values: 1x30 0x60}
    alert_rule_test:
      - alertname: LodestarAuditMismatch
        eval_time: 1m
      - alertname: LodestarAuditMismatch
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, family: price, region: us}
            exp_annotations: {summary: "us returned a value of price as fresh that the database had replaced."}
      - alertname: LodestarAuditStalled
        eval_time: 4m
      - alertname: LodestarAuditStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, region: eu}
            exp_annotations: {summary: "The audit is down, or can compare no reply of a region, so it would miss a wrong value."}
          - exp_labels: {severity: warning, job: lodestar-audit, instance: a}
            exp_annotations: {summary: "The audit is down, or can compare no reply of a region, so it would miss a wrong value."}
