# A worker that lacked the output's mount staged its part on its own disk, and the job failed after its commit

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** One machine had an empty folder in place of the mount. The job committed, published the other parts, failed, and deleted
its checkpoints.

**Cause.** Any write made the staging folder and all above it, and the coordinator never listed the staging before the commit.

**Fix.** Only the coordinator makes the staging folder, beside its claim. For a worker that cannot see it, that is an outage, which the job
gets round. The staging is listed before the commit. If somebody deletes the staging folder but not the claim, the coordinator makes it
again, and the parts are written again.

**Test.** `a_staging_folder_is_no_more_open_than_its_output_and_no_write_makes_it_again` and
`a_part_that_is_missing_or_short_before_the_commit_is_written_again`.

**Cost.** A job whose whole `.NAME.lockstep` is deleted by hand now waits, and says which folder to make, since that looks just like a
vanished mount.
