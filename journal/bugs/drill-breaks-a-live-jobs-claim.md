# A drill on an adopted copy took a live job's output

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** A backup was restored on another machine at the store's usual path, and adopted. The open job was cancelled there and submitted again. The copy broke the live job's claim and published in its folder.

**Cause.** The claim names its store by a URL, which on that machine led to the copy. The end that the copy had logged was taken for the original's.

**Fix.** A log that was adopted while a job was open says nothing of that job's end, unless it has resumed the job. This also holds for the claims that earlier releases wrote.

**Test.** `a_cluster_on_a_copy_does_not_break_the_claim_of_a_live_job_that_it_has_cancelled`.

**Cost.** If the original is really gone, the claim of a held job that was cancelled must be removed by hand. The refusal says how.
