# A restored job fails on its own parts if its cluster had died while publishing them

**Harm:** starting over. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** The store was backed up while a job ran, the cluster was killed once the first part was visible, and the backup was restored. The job computed to its end and then failed, because its output "is not empty". The parts stayed, without `_SUCCESS`.

**Cause.** Only the log's commit names a job's parts, and only `_SUCCESS` carries [a receipt](done-job-fails-when-the-log-loses-its-end.md). With neither, nothing proves that the files in the output are the job's own, and a job removes no file without such a proof.

**Fix.** None has been made. A copy of the commit could be staged before the first part is published, and a new leader that finds that part could log the commit again. That adds a durable file and a second way to commit, and would not help a job whose backup is from before its start.
Emptying an open job's output that has no `_SUCCESS`, before the coordinators are started on the restored store, avoids the case.

**Test.** `a_job_is_done_although_the_log_has_lost_a_commit_that_was_partly_published` is expected to fail. `a_job_whose_commit_is_lost_is_done_if_its_unfinished_output_is_emptied_first` shows the way round it.

**Cost.** None.
