# A restored job failed on its own parts if its cluster had died while publishing them

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The store was backed up while a job ran, the cluster was killed once the first part was visible, and the backup was restored. The job computed to its end and then failed, because its output "is not empty". The parts stayed, without `_SUCCESS`.

**Cause.** Only the log's commit named a job's parts, and only `_SUCCESS` carries [a receipt](done-job-fails-when-the-log-loses-its-end.md). With neither, nothing proved that the files in the output were the job's own.

**Fix.** A copy of each commit is put in the staging folder before the commit is logged. If every file in the output has the origin of a part of such a copy, the job may claim the folder, and at its end it logs that commit again
in place of a new one, provided that the input is the same. The commit is then published or retracted like any other, so old and new parts are never mixed.
Keeping a file that equals a new part was rejected: content does not prove whose a file is, and the next attempt may divide the vertices differently.

**Test.** `a_job_is_done_although_the_log_has_lost_a_commit_that_was_partly_published`, `a_lost_commit_that_has_also_lost_a_part_is_retracted_and_written_again` and `a_lost_commit_is_not_taken_up_beside_a_strangers_file_or_for_another_input` (machines).

**Cost.** Each commit takes one more write in sequence. That write is tried only once, so that it holds no job up on a full disk; a job whose copy is missing is refused as before. The restored job computes to its end before it takes the commit up.
