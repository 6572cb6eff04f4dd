# Ctrl-C during a submission cancelled another job that had the same name

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A call with `job_id="nightly"` was about to be refused, as another job had that id. Ctrl-C cancelled the other job.

**Cause.** The client cancelled by name before it knew whether the name was its own.

**Fix.** After Ctrl-C the client waits until the submission is accepted or ends. A name that the caller chose is cancelled only if it was
accepted. If the outcome is unknown, a note says that the job may be running.

**Test.** `test_ctrl_c_as_a_submission_starts_cancels_its_own_job_and_no_other`, for `submit` and for `prepare`.

**Cost.** None.
