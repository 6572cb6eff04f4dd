# A job that its user had named outlived the cancellation of its waiting batch job

**Harm:** broken promise. **Status:** fixed. **Found by:** a test of the operator's tools at `f67d40dd`.

**How it showed.** A batch job with `--job-id nightly` was requeued, and cancelled while it waited. The store's next batch job resumed `nightly`, and its own job stayed queued behind it.

**Cause.** The [earlier fix](slurm-cancelled-while-pending.md) knew a job's batch job only from a name of the form `slurm-N`.

**Fix.** Once it has submitted a job of another name, the script notes its batch job's id, and it deletes the note when the job ends. The next batch job cancels an open job whose noted batch job Slurm no longer lists. A job without a note may have been submitted by hand, so it is left alone.

**Test.** `test_the_next_batch_job_cancels_a_named_job_only_if_its_batch_job_is_gone`.

**Cost.** A folder `slurm/` in the store. A shell cannot write in a bucket, so for a store that is given by URL the note is in the user's home, which the next batch job must see.
