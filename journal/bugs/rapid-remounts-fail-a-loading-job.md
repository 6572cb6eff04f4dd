# Rapid remounts of the input's disk failed a job that was loading

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The input's disk was unmounted for a millisecond or two, many times a second. One job in six failed, because a worker said that a file had vanished.

**Cause.** [The wait for an input's mount](outage-of-the-inputs-mount-fails-the-job.md) needs the coordinator to see the outage. These were over before it looked, so each counted against the job, which is excused only once.

**Fix.** A reader that misses a listed file on a disk looks for it again for half a second before it complains. Each read still checks the file's version. A longer outage is left to the coordinator.
The reader of prepared graphs does not look again, and a job that has not started [still fails if its listing finds no files](short-remount-still-fails-some-jobs.md).

**Test.** `a_read_outlasts_a_short_remount_but_takes_no_other_file_for_its_own`.

**Cost.** A job whose input file has been deleted fails half a second later.
