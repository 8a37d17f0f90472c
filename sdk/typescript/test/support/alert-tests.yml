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
