# For promtool test rules. It covers the rules that compare two series, or one over time.
rule_files: [../../../../monitoring/alerts.yml]
tests:
  - name: each fires for the sick server, and not for the other
    interval: 1m
    input_series:
      - {series: 'tallylog_missing_blocks{instance="sick"}', values: 9x40}
      - {series: 'tallylog_missing_blocks{instance="a new gap"}', values: 0x35 9x5}
      - {series: 'tallylog_missing_blocks{instance="filling"}', values: 90-1x40}
      - {series: 'tallylog_missing_blocks{instance="two brief gaps"}', values: 0x9 1 0x28 1}
      - {series: 'tallylog_term{instance="sick"}', values: 0+3x40}
      - {series: 'tallylog_term{instance="well"}', values: 500+1x40}
      - {series: 'tallylog_executed_timestamp_seconds{instance="sick"}', values: 0x40}
      - {series: 'tallylog_executed_timestamp_seconds{instance="starting"}', values: 0x40}
      - {series: 'tallylog_executed_timestamp_seconds{instance="well"}', values: 0+60x40}
      - {series: 'tallylog_executed_timestamp_seconds{instance="slow clock"}', values: 20+60x40}
      - {series: 'tallylog_ready{instance="sick"}', values: 1x40}
      - {series: 'tallylog_ready{instance="starting"}', values: 0x40}
      - {series: 'tallylog_ready{instance="well"}', values: 1x40}
      - {series: 'tallylog_voters_with_room{instance="sick"}', values: 5x40}
      - {series: 'tallylog_voters_with_room{instance="well"}', values: 6x40}
      - {series: 'tallylog_quorum{instance="sick"}', values: 5x40}
      - {series: 'tallylog_quorum{instance="well"}', values: 5x40}
      - {series: 'tallylog_stores_connected{instance="sick"}', values: 0x40}
      - {series: 'tallylog_stores_connected{instance="whole"}', values: 0x40}
      - {series: 'tallylog_stores_listed{instance="sick"}', values: 2x40}
      - {series: 'tallylog_stores_listed{instance="whole"}', values: 0x40}
      - {series: 'tallylog_relay_trip_seconds{instance="sick"}', values: 2x40}
      - {series: 'tallylog_relay_trip_seconds{instance="idle"}', values: 2x40}
      - {series: 'tallylog_relay_outstanding_bytes{instance="sick"}', values: 9x40}
      - {series: 'tallylog_relay_outstanding_bytes{instance="idle"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TallylogHistoryNotFilling", instance="sick"}', value: 1}
          - {labels: '{alertname="TallylogLeaderFlapping", instance="sick"}', value: 1}
          - {labels: '{alertname="TallylogStalled", instance="sick"}', value: 1}
          - {labels: '{alertname="TallylogClockWrong", instance="slow clock"}', value: 1}
          - {labels: '{alertname="TallylogNotReady", instance="starting"}', value: 1}
          - {labels: '{alertname="TallylogNoSpareFaults", instance="sick"}', value: 1}
          - {labels: '{alertname="TallylogNoStore", instance="sick"}', value: 1}
          - {labels: '{alertname="TallylogRelaySlow", instance="sick"}', value: 1}
