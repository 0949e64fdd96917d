# Prometheus alert rules. docs/reference/alerts.md has a runbook entry for each, and alerts.test.yaml a test.
# They expect the keepers of one cluster to be scraped as the job `twinrun`.
groups:
  - name: twinrun
    rules:
      - alert: KeeperDown
        expr: up{job="twinrun"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      # A pod that cannot be placed has no address, so it is no target, and has no `up` to be 0.
      - alert: KeeperMissing
        expr: max(twinrun_keepers) > count(up{job="twinrun"}) or absent(up{job="twinrun"})
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Prometheus does not scrape every keeper of the cluster"}

      # One burst of failures, as at a failover, leaves the window before this fires.
      - alert: CallsFailing
        expr: sum(rate(twinrun_http_failed_calls_total[2m])) > 0 or sum(rate(twinrun_unavailable_total[2m])) > 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanize }} calls a second fail"}

      - alert: ServiceFailing
        expr: sum(max_over_time(twinrun_effects_blocked[1m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} effects cannot reach their service"}

      - alert: ArchiveBehind
        expr: max(twinrun_archive_behind) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archive is behind, and effects may wait for it"}

      - alert: ShardWithoutLeader
        expr: twinrun_leaderless_replicas - ignoring (role) twinrun_replicas{role="recovering"} > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} sees no leader for {{ $value }} shards"}

      - alert: NoSpareReplica
        expr: min(twinrun_spare_replicas) < 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Some shard stops if one more keeper fails"}

      - alert: ReplicaRecovering
        expr: twinrun_replicas{role="recovering"} > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} replicas that do not serve"}

      - alert: DiskFull
        expr: twinrun_disk_full > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is full"}

      - alert: DiskFilling
        expr: twinrun_disk_full_in_seconds < 7 * 86400
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanizeDuration }}"
          description: >-
            {{ range printf "topk(1, twinrun_stored_growth_bytes_per_day{instance=%q} > 0)" $labels.instance | query -}}
            Its fastest growth is {{ .Value | humanize }}B a day of {{ .Labels.part }}.{{ end }}

      - alert: DiskDamaged
        expr: twinrun_disk_damage_timestamp_seconds > 0 and time() - twinrun_disk_damage_timestamp_seconds < 6 * 3600
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} found damage on its disk"}

      - alert: MemoryShort
        expr: twinrun_memory_needed_bytes / twinrun_memory_budget_bytes > 0.9
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} needs {{ $value | humanizePercentage }} of its memory budget"}

      - alert: IndexCacheSmall
        expr: rate(twinrun_vain_reads_total[5m]) > 1000
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} reads its disk {{ $value | humanize }} times a second for new IDs"}

      - alert: CertificateExpiring
        expr: twinrun_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }}: the certificate of {{ $labels.of }} ends in {{ $value | humanizeDuration }}"}

      - alert: CertificateAboutToExpire
        expr: twinrun_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }}: the certificate of {{ $labels.of }} ends in {{ $value | humanizeDuration }}"}

      - alert: FileRejected
        expr: twinrun_rejected_files > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot take up its credentials or configuration"}

      - alert: KeeperCorrupt
        expr: increase(twinrun_rebuilds_total[1h]) > 0 or increase(twinrun_voided_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "The replicas' checks caught bad data from {{ $labels.instance }}"}

      - alert: LeadersChanging
        expr: sum(increase(twinrun_elections_total[10m])) > 3 * sum(twinrun_replicas{role="leader"})
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Shards keep changing their leaders"}

      - alert: WorkersDown
        expr: sum by (instance) (twinrun_workers{state!="up"}) / sum by (instance) (twinrun_workers) > 0.25
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot use {{ $value | humanizePercentage }} of its workers"}

      - alert: MachineQuarantined
        expr: max(twinrun_quarantined_machines) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} machines are in quarantine"}

      - alert: QuarantineAlarm
        expr: max(twinrun_quarantine_alarm) > 0
        labels: {severity: page}
        annotations: {summary: "So many machines look guilty that quarantine has stopped"}

      - alert: InvocationsRejected
        expr: sum(increase(twinrun_rejected_total[10m])) > 0
        labels: {severity: page}
        annotations: {summary: "Invocations diverged on every crew, and were rejected"}

      - alert: HandlersFailing
        expr: sum(increase(twinrun_failed_total[10m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Handlers panicked or passed a limit"}

      - alert: EffectsInDoubt
        expr: sum by (state) (twinrun_effects{state=~"unknown|orphaned"}) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} effects are {{ $labels.state }}"}

      - alert: EffectConflict
        expr: sum(twinrun_effects{state="conflict"}) > 0
        labels: {severity: page}
        annotations: {summary: "A settlement is wrong, or a refund needs a second look"}

      - alert: EffectsBackedUp
        expr: sum(twinrun_effects{state="pending"}) >= 1000
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Effects are not going out"}

      - alert: SendsMultiply
        expr: sum(twinrun_shards_with_stopped_sends) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Stored sends have filled their quota, and work waits or is refused"}

      - alert: ArchiveDamaged
        expr: max(twinrun_archive_damaged_spans) > 0
        labels: {severity: ticket}
        annotations: {summary: "Some archived history is damaged or missing"}

      - alert: ErasureLate
        expr: twinrun_late_erasures > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} still has the data of deleted entities"}

      - alert: ServicePaused
        expr: max by (service) (twinrun_service_paused) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.service }} is still paused"}

      - alert: SendsParked
        expr: sum(twinrun_parked_sends) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} sends cannot be delivered"}

      - alert: Overloaded
        expr: sum(rate(twinrun_overloaded_total[1m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The cluster refuses {{ $value | humanize }} requests a second"}

      - alert: LatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(twinrun_invocation_seconds_bucket[1m]))) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "p99 is {{ $value | humanizeDuration }}"}
