# A silent executor made its machine a suspect

**How it showed.** Four of the 3,000 seeds of `--silence` from 3881000000 logged no new attempt within 1.5 s of a freeze. The member had been given up by then, in 3881000063 after 1.1 s.

**Cause.** The loss of a worker makes its machine a suspect, and the verdict waits for a later report from that machine. The failure was dated from the worker's last report. If only its
executor is frozen, the worker goes on reporting, so that date was always the present, and the job waited up to 0.6 s for one more heartbeat.

**Fix.** The failure is dated from when the executor's report was due, and a report of the worker since then clears the machine at once. All 3,000 seeds now pass.

**Tests.** `a_frozen_executor_is_given_up_as_soon_whenever_its_workers_next_heartbeat_is_due`, and the four seeds in `a_silent_executor_does_not_make_its_machine_a_suspect`.
