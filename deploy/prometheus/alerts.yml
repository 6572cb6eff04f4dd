# Targets must have the labels `cluster` and `role`, as in prometheus.yml. docs/monitoring.md has the remedies.
groups:
  - name: lockstep
    rules:
      - alert: LockstepNoLeader
        expr: max by (cluster) (up{role="coordinator"}) unless on (cluster) lockstep_leader == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads {{ $labels.cluster }}, so no job starts, recovers or ends.

      - alert: LockstepStoreUnreachable
        expr: min by (cluster) (lockstep_leader_in_doubt) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The leader of {{ $labels.cluster }} cannot reach the store.

      - alert: LockstepStandbyNotReady
        expr: min by (cluster) (lockstep_standby_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A standby of {{ $labels.cluster }} cannot use the store, so it could not take over.

      - alert: LockstepLogRepaired
        expr: max by (cluster) (increase(lockstep_log_repaired_files_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: The store of {{ $labels.cluster }} has lost or damaged a file of the log, which has been repaired.

      - alert: LockstepLogEntryLost
        expr: max by (cluster) (lockstep_log_lost_entries) > 0
        labels: {severity: critical}
        annotations:
          summary: An entry in the log of {{ $labels.cluster }} has lost both of its files.

      - alert: LockstepJobFailed
        expr: max by (cluster) (lockstep_last_job_failure_timestamp_seconds) > time() - 3600
        labels: {severity: warning}
        annotations:
          summary: A job of {{ $labels.cluster }} has failed within the last hour.

      - alert: LockstepJobPaused
        expr: max by (cluster, job_id) (lockstep_job_state{state="paused"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.job_id }} is paused; its page says why.

      - alert: LockstepJobKeepsRollingBack
        expr: sum by (cluster, job_id) (increase(lockstep_job_rollbacks_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.job_id }} has rolled back more than 3 times in 15 minutes.

      - alert: LockstepJobStalled
        expr: >
          max by (cluster, job_id) (lockstep_job_state{state="running"}) == 1
          unless on (cluster, job_id) changes(lockstep_job_superstep[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.job_id }} has been in one superstep for 15 minutes.

      - alert: LockstepJobCannotCheckpoint
        expr: max by (cluster, job_id) (lockstep_job_checkpoints_blocked) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.job_id }} cannot save checkpoints, so a failure would cost more and more.

      - alert: LockstepJobNearMemoryLimit
        expr: max by (cluster, job_id) (lockstep_job_peak_memory_ratio) > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A worker of job {{ $labels.job_id }} has used over 90% of its memory.
