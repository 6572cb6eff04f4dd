# An old copy of the input fails a job on a cluster's only machine

**Harm:** lost work. **Status:** [a documented limit](../../docs/operations.md#mounts). **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The input's disk goes away, and uncovers an older file at the same path. `/etc/fstab` does not list the disk. The job fails because its input has "changed", whereas it waits if the mount point is empty.

**Cause.** A worker that finds another version of a file is believed if no other machine can be asked. Only `/etc/fstab` tells it that a disk is missing.

**Fix.** None is possible on one machine. With [a second machine](one-machines-unlisted-old-input-fails-a-job.md) or [a line in the table](old-input-under-a-listed-disk-failed-a-job.md), the job survives. Remembering mounts [was tried and removed](../pinned-input.md).

**Test.** `test_a_job_waits_for_the_unlisted_disk_of_its_input_unless_an_old_copy_lies_under_it` asserts what the manual says.

**Cost.** None.
