# A job waited for ever for a worker that hung in one of the calls that nobody timed

**Harm:** hang. **Status:** fixed.

**How it showed.** Found during the fixes. With a real FUSE mount of the input stopped under one worker, the job stayed `loading` beside a spare. The earlier test had held only the opening of files.

**Cause.** The look at an input file's inode went round the store's interface. Nor was anything noted while an unfinished file was abandoned, a scratch file was closed, or the free space on scratch was asked for.

**Fix.** All four count as calls, so the worker is left out as for any other.

**Test.** `a_job_goes_on_without_a_worker_whose_mount_or_scratch_disk_hangs`, `abandoning_a_file_counts_as_a_call_to_its_folder` and `closing_a_file_counts_as_a_call_to_scratch`.

**Cost.** None.
