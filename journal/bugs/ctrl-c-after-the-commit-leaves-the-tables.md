# Ctrl-C in Python after the commit left the job's temporary files in the store

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. Ctrl-C came while a job on a lasting cluster published its output. The job was done, but its tables stayed in `clients/` until the retention, and Python said that it might still be running.

**Cause.** The package knew the refusal to cancel a failed job, but not the one for a committed job.

**Fix.** After that refusal it asks for the job's state, and tries again until the job has ended. Removing the files at once was rejected, since a commit may be retracted and the job then needs them.

**Test.** `test_ctrl_c_after_the_commit_removes_the_files_once_the_job_has_ended` (Python).

**Cost.** Such a Ctrl-C waits for the publication. A second one stops the wait.
