# A job that cannot be paused passes an urgent one

**Harm:** a long wait. **Status:** fixed. **Found by:** a tester of recovery.

**How it showed.** An urgent job lost its worker twelve times without progress. A lesser job with `--checkpoint-every 0` then took that worker and kept it, so the urgent one was not tried again. The manual says that such a job passes no waiting job. A lesser job with checkpoints gives the worker back.

**Cause.** Since 3867da8d, `must_back_off` in `crates/control/src/job/succession.rs` made such a job yield. It did not ask whether the job that gets the workers can be paused.

**Fix.** The job tells the scheduler that it will want its workers back, and later jobs that cannot be paused stay behind it. If only such jobs wait, it does not yield at all.

**Test.** `a_job_whose_workers_keep_dying_lets_only_jobs_pass_that_it_can_pause_again`, and on real processes `audit/aimed/test_backing_off.py`.

**Cost.** A job that kills its own workers holds up the later jobs with `--checkpoint-every 0` until it is cancelled, as it once held up all.
