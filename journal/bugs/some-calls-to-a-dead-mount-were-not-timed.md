# A job waited for ever for a worker that hung in one of the calls that nobody timed

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With a real FUSE mount of the input stopped under one worker, the job stayed `loading` beside a spare. The earlier test had held only the opening of files.

**Cause.** The look at an input file's inode went round the store's interface. Nor was anything noted while an unfinished file was abandoned, a scratch file was closed, or the free space on scratch was asked for. A coordinator's own looks at an output's folder, and its making of the staging folder, were missed too.

**Fix.** All of these count as calls, so the worker is left out as for any other.

**Test.** `a_job_goes_on_without_a_worker_whose_mount_or_scratch_disk_hangs`, `each_look_at_an_outputs_folder_counts_as_a_call`, `abandoning_a_file_counts_as_a_call_to_its_folder` and `closing_a_file_counts_as_a_call_to_scratch`.

**Cost.** None.
