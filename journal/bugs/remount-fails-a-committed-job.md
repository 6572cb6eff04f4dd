# A remount of the output's disk during the publication failed a committed job

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The output's disk was unmounted and mounted again, once or many times, while a job published. The job failed, even beside its whole output,
with "_SUCCESS was written by another job or program" or "the output is not empty".

**Cause.** A file counted as gone if one look missed it and another found its disk, but the disk could come back between the two. So a listing showed the marker without its parts, a staged
part seemed lost, and a job that missed its claim took its own marker for another's. A retraction took a bare mount point for an output that it had emptied.

**Fix.** [Walking a directory again](remount-drops-files-from-the-listing.md) covered a single outage during a listing, but not two. A listing now looks for a missed name through the open directory, so that one
look shows both the absence and the disk. That holds for inputs too. On a disk, each step of a publication or a retraction whose outcome rests on an absence is repeated, and counts only if four tries in a row agree.
To mislead it, the disk would have to go and come back at just the right point of each.

**Test.** `a_committed_job_is_published_whenever_its_disk_is_remounted` and `a_commit_that_has_lost_a_part_is_taken_back_whenever_its_disk_is_remounted` (machines);
`a_folder_that_is_out_of_sight_again_and_again_is_listed_whole_or_not_at_all`.

**Cost.** A real loss and its retraction take four times as many looks. A sound publication takes no more.
