# Prometheus alert rules for Dorado. docs/guide/monitoring.md has the scrape configuration.
groups:
  - name: dorado-network
    rules:
      - alert: DoradoRangeUnreadable
        expr: max(dorado_network_unreadable_ranges) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some keys cannot be read. `dorado network health` names them.
      - alert: DoradoLossOpen
        expr: max(dorado_network_lost_ranges) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Scans stay incomplete until `dorado network close-loss` ends the declared loss.
      - alert: DoradoRepairBehind
        expr: max(dorado_network_degraded_ranges / dorado_network_ranges) > 0.2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Over a fifth of the ranges have needed repair for an hour. Check the free capacity.
      - alert: DoradoPeersLeaving
        expr: max(dorado_network_live_peers) <= 0.92 * max(max_over_time(dorado_network_live_peers[30m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: At least 8% of the peers have left within 30 minutes. Postpone planned restarts.
      - alert: DoradoTooFewPeers
        expr: max(dorado_network_live_peers) < 14
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A range needs 14 peers, and writes fail below 12.
      - alert: DoradoWritesRefused
        expr: max(dorado_network_full_ranges) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some ranges refuse writes for lack of space. Add peers, or keep fewer readings.
      - alert: DoradoSparesMissing
        expr: >-
          max(dorado_network_spared_bytes / dorado_network_stored_bytes) < 0.8
          and max(dorado_network_live_peers) >= 28
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Over a fifth of the data has had no spare for an hour, so a storm may lose it.
      - alert: DoradoFullSoon
        expr: >-
          min(dorado_network_free_bytes - 14 * 24 * avg_over_time(dorado_network_growth_bytes_per_hour[1d])) <= 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The network will be full within 14 days. Add peers, or keep fewer readings.
      - alert: DoradoHealthUnknown
        expr: absent(dorado_network_complete == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No peer has returned complete totals, so the other alerts may be silent.
  - name: dorado-peer
    rules:
      - alert: DoradoPeerNotReady
        expr: dorado_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: This peer has not joined its network. Run `dorado doctor` on it.
