rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - series: interlane_base_finalized_height
        values: 0+200x20
    alert_rule_test:
      - eval_time: 3m
        alertname: InterlaneFinalityStalled
        exp_alerts: []
  - interval: 10s
    input_series:
      - series: interlane_base_finalized_height
        values: 0+200x5 1000+0x15
    alert_rule_test:
      - eval_time: 3m
        alertname: InterlaneFinalityStalled
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No base block has been finalized for a minute }
  - interval: 10s
    input_series:
      - series: interlane_base_finalized_height
        values: 0+200x5 stale
    alert_rule_test:
      - eval_time: 3m
        alertname: InterlaneFinalityStalled
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No base block has been finalized for a minute }
  - interval: 10s
    input_series:
      - series: interlane_resource_errors_total{instance="first"}
        values: _x6 3x60
      - series: interlane_storage_write_errors_total{instance="later"}
        values: 1x50 2x16
    alert_rule_test:
      - eval_time: 2m
        alertname: InterlaneDiskErrors
        exp_alerts:
          - exp_labels: { severity: critical, instance: first }
            exp_annotations: { summary: first cannot write to its disk }
          - exp_labels: { severity: critical, instance: later }
            exp_annotations: { summary: later cannot write to its disk }
      - eval_time: 7m
        alertname: InterlaneDiskErrors
        exp_alerts: []
      - eval_time: 10m
        alertname: InterlaneDiskErrors
        exp_alerts:
          - exp_labels: { severity: critical, instance: later }
            exp_annotations: { summary: later cannot write to its disk }
  - interval: 5m
    input_series:
      # It loses 2 of 400 in each sample, and is full after 17 hours. The other is full after a week.
      - series: interlane_disk_available_bytes{instance="a", directory="/fast"}
        values: 400-2x30
      - series: interlane_disk_available_bytes{instance="a", directory="/slow"}
        values: 4000-2x30
    alert_rule_test:
      - eval_time: 2h
        alertname: InterlaneDiskFillsInDays
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, directory: /fast }
            exp_annotations: { summary: /fast on a will be full within three days }
      - eval_time: 2h
        alertname: InterlaneDiskAlmostFull
        exp_alerts: []
  - interval: 1m
    input_series:
      - series: interlane_audit_block_time_seconds{instance="stopped"}
        values: 0+0x15
      - series: interlane_audit_block_time_seconds{instance="current"}
        values: 0+60x15
    alert_rule_test:
      - eval_time: 12m
        alertname: InterlaneAuditBehind
        exp_alerts:
          - exp_labels: { severity: warning, instance: stopped }
            exp_annotations: { summary: stopped has not audited the last five minutes }
