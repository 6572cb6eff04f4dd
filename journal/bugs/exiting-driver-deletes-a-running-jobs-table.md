# A Python that exited while a thread's job ran deleted that job's input

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was suspected from the code. With a job in a daemon thread, the end of the main thread removed the job's table from
the store while the job waited to read it.

**Cause.** Every temporary folder was removed at exit, although a job on a running cluster outlives its client.

**Fix.** A job's folders are kept from before its submission until it is known to be over. The cluster's retention removes what is left.

**Test.** `test_a_python_that_ends_without_ctrl_c_leaves_its_job_and_its_table`.

**Cost.** None.
