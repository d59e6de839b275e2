# Prometheus alert rules for a scrape job named "sidedb" that lists the nodes of one cluster. See docs/monitoring.md.
groups:
  - name: sidedb
    rules:
      - alert: SideDBNoPrimary
        expr: absent(sidedb_active{role="primary"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: No primary serves transactions}
      - alert: SideDBNodeDown
        expr: up{job="sidedb"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node at {{ $labels.instance }} does not answer"}
      - alert: SideDBLogNodeMissing
        expr: count(sidedb_flush_lsn{role="log_node"}) by (node) unless on (node) label_replace(sidedb_peer_round_trip_seconds{role="primary"}, "node", "$1", "peer", "(.*)")
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} runs, but does not count for the primary's commits"}
      - alert: SideDBBackupLagging
        expr: max(sidedb_backup_lag_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The backup can restore no commit of the last {{ $value }} s"}
      - alert: SideDBNodeRecovering
        expr: sidedb_recovering == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is still recovering; sidedb status shows what it waits for"}
      - alert: SideDBPrimaryChanged
        expr: max(changes(sidedb_term{role="log_node"}[10m])) > 0
        labels: {severity: info}
        annotations: {summary: There was a failover or a switchover}
      - alert: SideDBProcessStalled
        expr: max by (node) (sidedb_stalled_percent) > 10
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is stalled {{ $value }}% of the time"}
      - alert: SideDBNodeSlow
        expr: min by (peer) (sidedb_peer_round_trip_seconds{role="primary"}) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.peer }} answers the primary after {{ $value }} s"}
      - alert: SideDBPageServerUnreachable
        expr: sidedb_peer_unreachable == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not reach {{ $labels.peer }}"}
      - alert: SideDBPageServerLagging
        expr: sidedb_applied_lsn < scalar(max(sidedb_commit_lsn offset 1m))
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is more than a minute behind the log"}
      - alert: SideDBIncompleteReplicas
        expr: sidedb_incomplete_replicas > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has {{ $value }} incomplete replicas"}
      - alert: SideDBSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(sidedb_commit_latency_seconds_bucket[1m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of commits is {{ $value }} s"}
