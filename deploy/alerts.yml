# Prometheus rules, for a scrape job named lanternfall.
groups:
  - name: lanternfall
    rules:
      - alert: LanternfallNodeDown
        expr: up{job="lanternfall"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer. Start it, or drain it if it is gone." }
      - alert: LanternfallNodeNotReady
        expr: lanternfall_ready == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is not ready. `lanternfall status` says why." }
      - alert: LanternfallRefusingForLoad
        expr: sum(rate(lanternfall_overloaded_total[5m])) > 0.001 * sum(rate(lanternfall_requests_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Over 0.1% of requests are refused for load. `lanternfall top` names the cause." }
      - alert: LanternfallSlowRequests
        expr: histogram_quantile(0.99, sum by (le) (rate(lanternfall_http_request_ms_bucket[5m]))) > 500
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "One HTTP request in a hundred takes over 500 ms. `lanternfall trace` shows what they wait for." }
      - alert: LanternfallSlowDisk
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(lanternfall_sync_ms_bucket{file="log"}[5m]))) > 100
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The log of {{ $labels.instance }} takes over 100 ms to sync. Mend its disk, or drain it." }
      - alert: LanternfallBusyNode
        expr: rate(process_cpu_seconds_total{job="lanternfall"}[5m]) > 0.8
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} uses most of its core. See `lanternfall top`, or join nodes." }
      - alert: LanternfallOwnersKeepChanging
        expr: increase(lanternfall_takeovers_total[10m]) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps taking shards over. Its log gives each cause." }
      - alert: LanternfallAvatarsFillMemory
        expr: lanternfall_operators_share_percent >= 75
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Avatars have nearly filled a shard of {{ $labels.instance }}. Join nodes, or give them more memory." }
      - alert: LanternfallArchiveIsOld
        expr: max(lanternfall_archive_age_seconds) > 900
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The newest moment that can be restored is over 15 minutes old, or there is none. See that every part of `lanternfall archive` runs." }
      - alert: LanternfallUpgradeNotEnded
        expr: count(count by (version, commit) (lanternfall_build_info)) > 1
        for: 1d
        labels: { severity: ticket }
        annotations: { summary: "Nodes have run different builds for a day. See `lanternfall upgrade status`." }
