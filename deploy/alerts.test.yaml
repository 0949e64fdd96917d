# Every alert is silent for nine healthy minutes, and fires once its trouble has lasted.
# Run it with: promtool test rules deploy/alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="k0",job="twinrun"}', values: 1x9 0x80}
    alert_rule_test: [{alertname: KeeperDown, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="KeeperDown",alertstate="firing"})', eval_time: 12m, exp_samples: &fired [{labels: "{}", value: 1}]}]
  - interval: 1m
    input_series:
      - {series: 'up{instance="k0",job="twinrun"}', values: 1x90}
      - {series: 'up{instance="k1",job="twinrun"}', values: 1x9 stale}
      - {series: 'twinrun_keepers{instance="k0"}', values: 2x90}
    alert_rule_test: [{alertname: KeeperMissing, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="KeeperMissing",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'up{instance="k0",job="twinrun"}', values: 1x9 stale}
      - {series: 'twinrun_keepers{instance="k0"}', values: 1x9 stale}
    alert_rule_test: [{alertname: KeeperMissing, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="KeeperMissing",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_leaderless_replicas{instance="k0"}', values: 1x9 2x80}
      - {series: 'twinrun_replicas{instance="k0",role="recovering"}', values: 1x90}
    alert_rule_test: [{alertname: ShardWithoutLeader, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ShardWithoutLeader",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_replicas{instance="k0",role="recovering"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: ReplicaRecovering, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ReplicaRecovering",alertstate="firing"})', eval_time: 16m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_spare_replicas{instance="k0"}', values: 2x90}
      - {series: 'twinrun_spare_replicas{instance="k1"}', values: 2x3 1x5 0x80}
    alert_rule_test: [{alertname: NoSpareReplica, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="NoSpareReplica",alertstate="firing"})', eval_time: 13m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_disk_full{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: DiskFull, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="DiskFull",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_disk_full_in_seconds{instance="k0"}', values: 700000x39 600000x50}
      - {series: 'twinrun_stored_growth_bytes_per_day{instance="k0",part="history"}', values: 337000000000x90}
      - {series: 'twinrun_stored_growth_bytes_per_day{instance="k0",part="states"}', values: 5000x90}
    alert_rule_test:
      - {alertname: DiskFilling, eval_time: 39m}
      - alertname: DiskFilling
        eval_time: 72m
        exp_alerts:
          - exp_labels: {instance: k0, severity: ticket}
            exp_annotations:
              summary: The disk of k0 will be full in 6d 22h 40m 0s
              description: Its fastest growth is 337GB a day of history.
    promql_expr_test: [{expr: 'count(ALERTS{alertname="DiskFilling",alertstate="firing"})', eval_time: 72m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_disk_damage_timestamp_seconds{instance="k0"}', values: 0x9 590x80}
    alert_rule_test: [{alertname: DiskDamaged, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="DiskDamaged",alertstate="firing"})', eval_time: 10m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_certificate_expiry_timestamp_seconds{instance="k0",of="worker w1"}', values: 2592570x90}
    alert_rule_test: [{alertname: CertificateExpiring, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="CertificateExpiring",alertstate="firing"})', eval_time: 10m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_certificate_expiry_timestamp_seconds{instance="k0",of="keeper"}', values: 605370x90}
    alert_rule_test: [{alertname: CertificateAboutToExpire, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="CertificateAboutToExpire",alertstate="firing"})', eval_time: 10m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_rejected_files{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: FileRejected, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="FileRejected",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_rebuilds_total{instance="k0"}', values: 0x9 1x80}
      - {series: 'twinrun_voided_total{instance="k0"}', values: 0x90}
    alert_rule_test: [{alertname: KeeperCorrupt, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="KeeperCorrupt",alertstate="firing"})', eval_time: 11m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_rebuilds_total{instance="k0"}', values: 0x90}
      - {series: 'twinrun_voided_total{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: KeeperCorrupt, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="KeeperCorrupt",alertstate="firing"})', eval_time: 11m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_elections_total{instance="k0"}', values: 0x9 10+10x80}
      - {series: 'twinrun_replicas{instance="k0",role="leader"}', values: 4x90}
    alert_rule_test: [{alertname: LeadersChanging, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="LeadersChanging",alertstate="firing"})', eval_time: 20m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_workers{instance="k0",state="up"}', values: 7x9 5x80}
      - {series: 'twinrun_workers{instance="k0",state="down"}', values: 1x9 3x80}
    alert_rule_test: [{alertname: WorkersDown, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="WorkersDown",alertstate="firing"})', eval_time: 13m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_quarantined_machines{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: MachineQuarantined, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="MachineQuarantined",alertstate="firing"})', eval_time: 10m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_quarantine_alarm{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: QuarantineAlarm, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="QuarantineAlarm",alertstate="firing"})', eval_time: 10m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_rejected_total{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: InvocationsRejected, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="InvocationsRejected",alertstate="firing"})', eval_time: 11m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_failed_total{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: HandlersFailing, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="HandlersFailing",alertstate="firing"})', eval_time: 11m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_effects{instance="k0",state="unknown"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: EffectsInDoubt, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="EffectsInDoubt",alertstate="firing"})', eval_time: 16m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_effects{instance="k0",state="conflict"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: EffectConflict, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="EffectConflict",alertstate="firing"})', eval_time: 10m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_effects{instance="k0",state="pending"}', values: 999x9 1000x80}
    alert_rule_test: [{alertname: EffectsBackedUp, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="EffectsBackedUp",alertstate="firing"})', eval_time: 21m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_service_paused{instance="k0",service="bank"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: ServicePaused, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ServicePaused",alertstate="firing"})', eval_time: 71m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_parked_sends{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: SendsParked, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="SendsParked",alertstate="firing"})', eval_time: 16m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_overloaded_total{instance="k0"}', values: 0x9 60+60x80}
    alert_rule_test: [{alertname: Overloaded, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="Overloaded",alertstate="firing"})', eval_time: 17m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_invocation_seconds_bucket{instance="k0",le="0.01"}', values: 0+100x90}
      - {series: 'twinrun_invocation_seconds_bucket{instance="k0",le="0.1"}', values: 0+100x9 1010+110x80}
      - {series: 'twinrun_invocation_seconds_bucket{instance="k0",le="+Inf"}', values: 0+100x9 1010+110x80}
    alert_rule_test: [{alertname: LatencyHigh, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="LatencyHigh",alertstate="firing"})', eval_time: 22m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_memory_budget_bytes{instance="k0"}', values: 1000x90}
      - {series: 'twinrun_memory_needed_bytes{instance="k0"}', values: 800x9 950x80}
    alert_rule_test: [{alertname: MemoryShort, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="MemoryShort",alertstate="firing"})', eval_time: 14m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_vain_reads_total{instance="k0"}', values: 0+6000x9 200000+120000x80}
    alert_rule_test: [{alertname: IndexCacheSmall, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="IndexCacheSmall",alertstate="firing"})', eval_time: 25m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_http_failed_calls_total{instance="k0"}', values: 0x9 1+1x80}
    alert_rule_test: [{alertname: CallsFailing, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="CallsFailing",alertstate="firing"})', eval_time: 14m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_unavailable_total{instance="k0"}', values: 0x9 1+1x80}
    alert_rule_test: [{alertname: CallsFailing, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="CallsFailing",alertstate="firing"})', eval_time: 14m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_effects_blocked{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: ServiceFailing, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ServiceFailing",alertstate="firing"})', eval_time: 16m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_archive_behind{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: ArchiveBehind, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ArchiveBehind",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_archive_damaged_spans{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: ArchiveDamaged, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ArchiveDamaged",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_late_erasures{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: ErasureLate, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="ErasureLate",alertstate="firing"})', eval_time: 72m, exp_samples: *fired}]
  - interval: 1m
    input_series:
      - {series: 'twinrun_shards_with_stopped_sends{instance="k0"}', values: 0x9 1x80}
    alert_rule_test: [{alertname: SendsMultiply, eval_time: 9m}]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="SendsMultiply",alertstate="firing"})', eval_time: 12m, exp_samples: *fired}]
  - name: One burst of failures pages nobody
    interval: 1m
    input_series:
      - {series: 'up{instance="k0",job="twinrun"}', values: 1x90}
      - {series: 'twinrun_http_failed_calls_total{instance="k0"}', values: 0x9 5000x80}
      - {series: 'twinrun_effects_blocked{instance="k0"}', values: 0x9 500 0x80}
    promql_expr_test: [{expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}]
