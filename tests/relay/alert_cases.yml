# Input for `promtool test rules`.
rule_files: [../../packaging/prometheus-alerts.yml]
tests:
  - interval: 30s
    input_series:
      - series: roamlink_relay_received_datagrams_total{instance="a"}
        values: 0+1000x20
      - series: roamlink_dropped_datagrams_total{instance="a",service="relay",cause="expired"}
        values: 0+20x20
      - series: roamlink_relay_received_datagrams_total{instance="b"}
        values: 0+1000x20
      - series: roamlink_dropped_datagrams_total{instance="b",service="relay",cause="expired"}
        values: 0+5x20
    alert_rule_test:
      - eval_time: 5m
        alertname: RoamlinkRelayOverloaded
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "a drops over 1% of relayed packets. Add threads or servers."
