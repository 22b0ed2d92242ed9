# Example alert rules for servers that Prometheus scrapes as the job "roamlink".
groups:
  - name: roamlink
    rules:
      - alert: RoamlinkServerDown
        expr: up{job="roamlink"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. The pool tolerates no further crash."
      - alert: RoamlinkQuorumLost
        expr: sum(rate(roamlink_registry_requests_total{outcome=~"refused|stale_lookup"}[2m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Some records have no quorum. Run 'roamlink pool status'."
      - alert: RoamlinkStorageFailed
        expr: roamlink_registry_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write. Check its disk and its log."
      - alert: RoamlinkRecoveryStuck
        expr: roamlink_registry_unmerged_servers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits for another server. Start it or declare it lost."
      - alert: RoamlinkReplicationStalled
        expr: roamlink_registry_unreachable_servers > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a server. Run 'roamlink pool status'."
      - alert: RoamlinkPortBlocked
        expr: roamlink_port_blocked == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.service }} port of {{ $labels.instance }} is blocked."
      - alert: RoamlinkPoolMapDiverged
        expr: min(roamlink_pool_map_epoch) != max(roamlink_pool_map_epoch)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A server has an old pool map, and may serve a revoked device."
      - alert: RoamlinkRegistryOverloaded
        expr: rate(roamlink_registry_requests_total{outcome="shed"}[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds registry requests. Add servers."
      - alert: RoamlinkRelayOverloaded
        expr: >
          sum by (instance) (rate(roamlink_dropped_datagrams_total{cause=~"expired|overflow"}[2m]))
          > 0.01 * sum by (instance) (rate(roamlink_relay_received_datagrams_total[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} drops over 1% of relayed packets. Add threads or servers."
