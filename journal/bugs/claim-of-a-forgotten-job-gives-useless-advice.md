# The claim of a job that a restore had forgotten was refused with advice that could not work

**Harm:** an output that could not be used, and misleading advice. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A store was restored to a time before a running job's submission. Submitting the job again was refused, with the advice to wait for it or cancel it, but the cluster knew no such job.

**Cause.** The look at a claimant's log told only whether the job had ended.

**Fix.** It also tells when the log lacks the job, and the refusal then says so and names what to remove. The claim is not broken automatically, because two machines may each have a store under one path, and the other's job may be running.

**Test.** `the_claim_of_a_job_that_a_restore_has_forgotten_is_refused_with_advice_that_works`.

**Cost.** None.
