# A job that was submitted again read the top of every input file

**Harm:** time. **Status:** fixed. **Found by:** the reproduction of a run whose token expires.

**How it showed.** The command that resumed a job from its last checkpoint read from all eight files of the input.

**Cause.** A client listed the input in full, and decided how each table is read, before it learnt that the job existed. It then used only the files' fingerprint.

**Fix.** If the store has a folder for the id and the leader has that job open, the client only finds the files. Inferred string ids still cost one footer.
A job that has ended has no folder, so its input is listed in full as before.

**Test.** `an_open_job_that_is_submitted_again_reads_none_of_its_input_and_still_notices_a_change`.

**Cost.** A submission with `--job-id` makes one more listing of the store.
