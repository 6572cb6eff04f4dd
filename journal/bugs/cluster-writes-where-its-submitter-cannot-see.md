# A job was done in the cluster's bare mount point, while its submitter's folder stayed empty

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** Only the submitter had the output's disk. Either it had that disk read-only, or the output was itself the mount point. The job was done, `wait` exited with 0, and the disk was empty.

**Cause.** A submitter that could leave no token only warned, and the coordinator left one in the folder that it saw. And the token proves only the folder above the output, while only the coordinator refused a mount point.

**Fix.** The submitter refuses both.

**Test.** `a_job_writes_nothing_if_only_its_submitter_has_the_outputs_disk_and_is_refused_if_that_may_not_write_there` and `an_output_that_is_a_mount_point_only_for_its_submitter_is_refused`.

**Cost.** Whoever submits a job must be able to write to the folder above an output on a disk.
