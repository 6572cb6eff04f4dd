# promtool test rules alerts-test.yml. In each test one cluster or job is ill and another is well.
rule_files: [alerts.yml]

tests:
  - name: a takeover is no alarm, but coordinators that are all down or all standing by are
    interval: 1m
    input_series:
      - {series: 'up{cluster="well", role="coordinator"}', values: 1x10}
      - {series: 'lockstep_leader{cluster="well"}', values: 1x8 0 0}
      - {series: 'up{cluster="down", role="coordinator"}', values: 0x10}
      - {series: 'up{cluster="standby", role="coordinator"}', values: 1x10}
      - {series: 'lockstep_leader{cluster="standby"}', values: 0x10}
    promql_expr_test:
      - expr: &firing count by (alertname, cluster, job_id) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LockstepNoLeader", cluster="down"}', value: 1}
          - {labels: '{alertname="LockstepNoLeader", cluster="standby"}', value: 1}

  - name: a deposed leader's doubt is no alarm, nor is an old failure
    interval: 1m
    input_series:
      - {series: 'lockstep_leader_in_doubt{cluster="well", instance="deposed"}', values: 1x90}
      - {series: 'lockstep_leader_in_doubt{cluster="well", instance="new"}', values: 0x90}
      - {series: 'lockstep_leader_in_doubt{cluster="ill"}', values: 1x90}
      - {series: 'lockstep_last_job_failure_timestamp_seconds{cluster="well"}', values: 60x90}
      - {series: 'lockstep_last_job_failure_timestamp_seconds{cluster="ill"}', values: 60x80 4800x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="LockstepStoreUnreachable", cluster="ill"}', value: 1}
          - {labels: '{alertname="LockstepJobFailed", cluster="ill"}', value: 1}

  - name: a standby that is starting is no alarm, but one without its store is
    interval: 1m
    input_series:
      - {series: 'lockstep_standby_ready{cluster="well"}', values: 1x8 0 0}
      - {series: 'lockstep_standby_ready{cluster="ill"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LockstepStandbyNotReady", cluster="ill"}', value: 1}

  - name: an old repair of the log is no alarm, but a new one or a loss is
    interval: 1m
    input_series:
      - {series: 'lockstep_log_repaired_files_total{cluster="well"}', values: 0 1x89}
      - {series: 'lockstep_log_repaired_files_total{cluster="ill"}', values: 0x80 1x9}
      - {series: 'lockstep_log_lost_entries{cluster="well"}', values: 0x90}
      - {series: 'lockstep_log_lost_entries{cluster="ill"}', values: 1x90}
    promql_expr_test:
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="LockstepLogRepaired", cluster="ill"}', value: 1}
          - {labels: '{alertname="LockstepLogEntryLost", cluster="ill"}', value: 1}

  - name: a job that recovers and goes on is no alarm
    interval: 1m
    input_series:
      - {series: 'lockstep_job_state{job_id="well", state="paused"}', values: 0x17 1 1 0}
      - {series: 'lockstep_job_state{job_id="well", state="running"}', values: 1x20}
      - {series: 'lockstep_job_superstep{job_id="well"}', values: 0+1x20}
      - {series: 'lockstep_job_rollbacks_total{job_id="well"}', values: 0x10 2x9}
      - {series: 'lockstep_job_peak_memory_ratio{job_id="well"}', values: 0.8x20}
      - {series: 'lockstep_job_checkpoints_blocked{job_id="well"}', values: 0x18 1 1}
      - {series: 'lockstep_job_checkpoints_blocked{job_id="unsaved"}', values: 1x20}
      - {series: 'lockstep_job_state{job_id="paused", state="paused"}', values: 1x20}
      - {series: 'lockstep_job_state{job_id="stalled", state="running"}', values: 1x20}
      - {series: 'lockstep_job_superstep{job_id="stalled"}', values: 0 1 2x18}
      - {series: 'lockstep_job_rollbacks_total{job_id="flapping"}', values: 0+1x20}
      - {series: 'lockstep_job_peak_memory_ratio{job_id="full"}', values: 0.95x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LockstepJobPaused", job_id="paused"}', value: 1}
          - {labels: '{alertname="LockstepJobStalled", job_id="stalled"}', value: 1}
          - {labels: '{alertname="LockstepJobKeepsRollingBack", job_id="flapping"}', value: 1}
          - {labels: '{alertname="LockstepJobCannotCheckpoint", job_id="unsaved"}', value: 1}
          - {labels: '{alertname="LockstepJobNearMemoryLimit", job_id="full"}', value: 1}
