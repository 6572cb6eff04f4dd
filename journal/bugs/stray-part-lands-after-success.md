# A job whose claim was removed added a part of another format to a later job's finished output

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** The first job's coordinator was held just before its first link. Its part then appeared beside the second job's
`_SUCCESS`.

**Cause.** The first part decides between two jobs by its name, and that has the format's extension.

**Fix.** A job that wins a claim deletes every staging folder that has no claim, before it finds the output empty. A job that has lost its
claim to another fails before its commit.

**Test.** `a_job_whose_claim_was_removed_adds_nothing_to_the_output_of_the_job_that_took_its_folder`.

**Cost.** Two more listings for each job.
