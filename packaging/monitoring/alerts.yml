# Prometheus alert rules. docs/operator/monitoring.md has the remedy for each.
groups:
  - name: cellfs
    rules:
      - alert: CellfsNodeUnreachable
        expr: up{job="cellfs"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The supervisor of {{ $labels.node }} does not answer"
      - alert: CellfsServerDown
        expr: cellfs_server_state{state=~"down|backoff|starting|stopping"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The server of {{ $labels.node }} is not running"
      - alert: CellfsServerFrozen
        expr: cellfs_server_state{state="frozen"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The server of {{ $labels.node }} is frozen"
      - alert: CellfsServerCrashed
        expr: increase(cellfs_server_unexpected_exits_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The server of {{ $labels.node }} exited unexpectedly"
      - alert: CellfsNoSyncSite
        expr: max by (cell) (cellfs_location_has_sync_site) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The location database accepts no changes"
      - alert: CellfsSyncSiteUnstable
        expr: max by (cell) (increase(cellfs_location_sync_site_changes_total[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "The sync site keeps changing"
      - alert: CellfsDirectoryStale
        expr: cellfs_directory_age_seconds > 120
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} misses changes of users and groups"
      - alert: CellfsSlowCalls
        expr: histogram_quantile(0.99, rate(cellfs_rpc_wait_seconds_bucket[5m])) > 0.05
          and rate(cellfs_rpc_wait_seconds_count[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of calls to {{ $labels.node }} take over 50 ms"
      - alert: CellfsOverloaded
        expr: sum without (reason) (rate(cellfs_rpc_refusals_total[5m])) > 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} refuses over 100 calls a second"
      - alert: CellfsPartitionFailed
        expr: cellfs_partition_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "A partition of {{ $labels.node }} has failed"
      - alert: CellfsPartitionNearlyFull
        expr: cellfs_partition_available_bytes / cellfs_partition_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A partition of {{ $labels.node }} is over 90% full"
      - alert: CellfsChecksumFailures
        expr: increase(cellfs_partition_checksum_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has read damaged data"
      - alert: CellfsVolumesOffline
        expr: cellfs_volumes{state="offline"} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has offline volumes"
      - alert: CellfsVolumesNeedRepair
        expr: cellfs_volumes{state="needs_repair"} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has volumes that need repair"
      - alert: CellfsReplicasLagging
        expr: cellfs_lagging_replicas > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Read-only copies on {{ $labels.node }} lack the current release"
      - alert: CellfsStandbysOutOfSync
        expr: cellfs_standby_volumes{state="out_of_sync"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has the only current copy of volumes with a standby"
      - alert: CellfsStandbysInSameZone
        expr: cellfs_unprotected_volumes{reason="one_zone"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes have both copies in one zone"
      - alert: CellfsCopiesMissing
        expr: cellfs_unprotected_volumes{reason=~"no_standby|silent_replica|primary_down"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes lack a standby or a read-only copy"
      - alert: CellfsSlowHardware
        expr: cellfs_slow_devices > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Disks or links are far slower than their peers"
      - alert: CellfsFailoverBlocked
        expr: cellfs_volumes{state="awaiting_failover"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Volumes on {{ $labels.node }} wait for their other copy"
      - alert: CellfsNightlyOverdue
        expr: time() - cellfs_nightly_end_timestamp_seconds > 30 * 3600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has finished no nightly run for 30 hours"
      - alert: CellfsNightlyFailures
        expr: cellfs_nightly_failures > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The nightly run of {{ $labels.node }} left volumes out"
      - alert: CellfsVolumesWithoutBackup
        expr: |
          min by (cell) (sum by (cell, shard_count) (
            min by (cell, shard_count, shard_index) (cellfs_nightly_omitted_volumes))) > 0
        for: 2h
        labels: {severity: critical}
        annotations:
          summary: "No backup host's last nightly run has backed up {{ $value }} volumes"
      - alert: CellfsUnrepairedDamage
        expr: cellfs_nightly_damaged_volumes > 0
        labels: {severity: critical}
        annotations:
          summary: "The nightly run of {{ $labels.node }} could not repair volumes"
      - alert: CellfsRepositoryDamaged
        expr: cellfs_nightly_repository_problems > 0
        labels: {severity: critical}
        annotations:
          summary: "The backup repository of {{ $labels.node }} has problems"
      - alert: CellfsOffsiteCopyFailing
        expr: cellfs_offsite_copy_failing > 0
        for: 6h
        labels: {severity: critical}
        annotations:
          summary: "The off-site copy of {{ $labels.node }} fails, or is over 48 hours old"
      - alert: CellfsUserSyncFailing
        expr: cellfs_user_sync_failing > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The user sync on {{ $labels.node }} fails, so people who have left may keep access"
      - alert: CellfsNodeProblem
        expr: cellfs_node_problems > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports a problem"
