# An old input under a missing disk failed a job that had its answer

**Harm:** lost work. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The machine of the leader and the only member lost the input's disk, which uncovered an old file. The job failed because its input had "changed".

**Cause.** `/etc/fstab` was asked only when the input was first listed.

**Fix.** Whoever finds fault with an input file asks that table. If the file's disk is missing, a reader reports the file as missing, and the check before the commit waits and says why. [Without a line in the table the case remains](one-machines-unlisted-old-input-fails-a-job.md).

**Test.** `an_old_input_under_a_listed_disk_that_is_away_fails_no_job_as_it_loads_or_as_it_ends`.

**Cost.** None while the input is sound.
