# Python said that no job was started if its id began with a dash

**Harm:** a job ran although the call said that none had started. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. On a running cluster, `job_id="-x"` submitted the job and then raised `UsageError`.

**Cause.** The client gave the id to `lockstep wait` and `lockstep cancel` as a bare word, which they took for an option.

**Fix.** The id follows `--`.

**Test.** `test_a_job_id_may_look_like_an_option`.

**Cost.** None.
