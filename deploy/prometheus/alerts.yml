# docs/operations/monitoring.md says what to do for each alert.
# increase() misses what a process counts before its first scrape, so the rules of rare events also
# test for a counter that is new, or whose process has restarted.
groups:
  - name: fidelis
    rules:
      - alert: FidelisDataUnreadable
        expr: max(fidelis_cluster_unreadable_stripes and on (instance) fidelis_cluster_status_available == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} stripes have too few chunks to be read"}
      - alert: FidelisRedundancyCritical
        expr: max(fidelis_cluster_margin and on (instance) fidelis_cluster_status_available == 1) < 2
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The weakest stripe survives {{ $value }} more machine losses"}
      - alert: FidelisRedundancyReduced
        expr: max(fidelis_cluster_margin and on (instance) fidelis_cluster_status_available == 1) < 3
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "Repair has not restored the margin of 3"}
      - alert: FidelisRackMarginLost
        expr: max(fidelis_cluster_rack_margin and on (instance) fidelis_cluster_racks >= 7 and on (instance) fidelis_cluster_status_available == 1) < 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The cluster would not survive the loss of another rack"}
      - alert: FidelisLayoutLag
        expr: max(fidelis_cluster_lagging_chunks and on (instance) fidelis_cluster_status_available == 1) > 0
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "The second layout has been incomplete for 12 hours"}
      - alert: FidelisCorruptionFound
        expr: >-
          increase(fidelis_node_corrupt_chunks_total[1h]) > 0
          or fidelis_node_corrupt_chunks_total > 0 unless fidelis_node_corrupt_chunks_total offset 1h
          or fidelis_node_corrupt_chunks_total > 0 and resets(process_cpu_seconds_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found corrupt chunks"}
      - alert: FidelisDiskSpaceLow
        expr: fidelis_node_disk_available_bytes / fidelis_node_disk_capacity_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 15% of its disk free"}
      - alert: FidelisDiskFull
        expr: max(fidelis_cluster_full_disks and on (instance) fidelis_cluster_status_available == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} disks have no room for a full-size chunk"}
      - alert: FidelisCatalogDiskSpaceLow
        expr: fidelis_coordinator_disk_available_bytes / fidelis_coordinator_disk_capacity_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 15% free for etcd and the audit log"}
      - alert: FidelisCatalogQuotaLow
        expr: max(fidelis_etcd_database_bytes / fidelis_etcd_quota_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "etcd uses {{ $value | humanizePercentage }} of its quota"}
      - alert: FidelisCatalogAlarm
        expr: max by (alarm) (fidelis_etcd_alarm) == 1
        labels: {severity: critical}
        annotations: {summary: "etcd refuses writes under alarm {{ $labels.alarm }}"}
      - alert: FidelisDefragmentationBlocked
        expr: fidelis_etcd_defragmentation_blocked == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps a withdrawn batch in its etcd database"}
      - alert: FidelisNodeReadOnly
        expr: >-
          fidelis_node_writable == 0
          or increase(fidelis_disk_write_errors_total[1h]) > 0
          or fidelis_disk_write_errors_total > 0 unless fidelis_disk_write_errors_total offset 1h
          or fidelis_disk_write_errors_total > 0 and resets(process_cpu_seconds_total[1h]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} accepts no chunks, or a write has failed"}
      - alert: FidelisCertificateExpiring
        expr: fidelis_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
      - alert: FidelisCertificateExpired
        expr: fidelis_certificate_expiry_timestamp_seconds > 0 < time() or max(fidelis_cluster_expired_certificates and on (instance) fidelis_cluster_status_available == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The certificate of a host has expired {{ $labels.instance }}"}
      - alert: FidelisCertificateReloadFailing
        expr: increase(fidelis_certificate_reload_failures_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot load its certificate files"}
      - alert: FidelisRootKeyOnHost
        expr: fidelis_root_key_present == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} still has the key of a root"}
      - alert: FidelisCatalogUnavailable
        expr: absent(fidelis_cluster_status_available == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No coordinator can report the cluster status"}
      - alert: FidelisVotersMissing
        expr: max(fidelis_etcd_healthy_voters) < 7
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value }} of 7 etcd voters are healthy"}
      - alert: FidelisProcessDown
        expr: up{job="fidelis"} == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: FidelisMaintenancePaused
        expr: max(fidelis_cluster_maintenance_paused and on (instance) fidelis_cluster_status_available == 1) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Repair, transposition and scrub are paused"}
      - alert: FidelisAuditFailing
        expr: >-
          increase(fidelis_audit_failures_total[10m]) > 0
          or fidelis_audit_failures_total > 0 unless fidelis_audit_failures_total offset 10m
          or fidelis_audit_failures_total > 0 and resets(process_cpu_seconds_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit log"}
