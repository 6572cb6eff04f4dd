# A backup of a bucket could stop Python's job in the copy

**Harm:** time. **Status:** fixed. **Found by:** a tester who took backups of a busy store without a pause, and adopted them.

Both cases need a job whose output lies in the store, as it does without `output=`. Neither gave a wrong answer.

**The backup fell within the job's publication.** The job failed in the copy, since a part "was written by another job or program". A part in a bucket proves its origin by metadata, which a copy lacks.
No other job writes to an output that is named by `store:`. So a part's name is now proof enough there to take the commit back, and the job writes its output again.
A backup also leaves out the records of uploads, by which a copy in the same bucket could have aborted the original's.

**The backup went to a folder, and fell between the submission and the claim.** The job stayed queued in the copy, since on a disk it needs its submitter's token or its own claim. A submitter now leaves a token for such an output in a bucket too.

**Test.** `a_job_that_claims_or_publishes_its_result_in_the_store_is_finished_by_a_backup`.

**Cost.** Two requests for each such job.
