# Four tests of storage needed their jobs to be quick

**Harm:** CI could fail. **Status:** fixed. **Found by:** running the end-to-end tests at a load of 800 on 32 cores.

**A worker that had been left out was back at the end.** A job that has missed an evicted worker for long enough takes it back by a move, and a worker whose mount hangs can still compute.
`a_job_goes_on_without_a_worker_whose_mount_or_scratch_disk_hangs` and `a_job_goes_on_without_a_worker_that_alone_cannot_reach_its_input_or_output` looked only at the job's last members.
They now ask the history whether the worker was left out, and allow it at the end only after such a move. So does `a_job_goes_on_without_a_worker_whose_pages_can_no_longer_be_read`, which was not seen to fail.

**A graph that was too large for one file was saved in many.** An upload that takes over a second gives way to a checkpoint after any partition, and the partitions of
`a_graph_that_is_too_large_to_be_saved_does_not_fail_its_job` were within its limit on files. Each is now over twice that limit.
