# A retraction removes the equal parts of a job that knows the folder by another name

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Two jobs with equal answers hold one folder under two names. The first is committed, has
published nothing and loses its staged parts. The second has published some of its parts. The first takes those for
its own and begins to remove them. If the second publishes the rest and `_SUCCESS` between the first's last listing and its removals, the second is
`done`, and the folder is left with `_SUCCESS` but without those parts. An output that has its `_SUCCESS` before the retraction is planned is spared.

**Cause.** Once a part's source is gone, `check_own` takes a file of its name, size and checksum for that part. A part that was an upload
has no checksum, so its name and size suffice. A claim goes by the folder's name, so neither job sees the other's.

**Fix.** Each part has an *origin*, which its published copy shares and an equal file of another write does not. Its writer reports it, and the commit records it.
In a bucket it is the random id that every write already had in its metadata. On a disk it is the version, as the writer or the committing leader has seen it, since machines
may disagree about a file's time. Once a part's source is gone, a file is counted as published, or is removed, only if it has that origin. A label was rejected, since many mounts have no extended
attributes, and so was logging the published version, since the source may be lost before that entry.

Two siblings went with it. A retraction's entry named its files by their versions, which in a bucket are equal for equal content, so it also removed an equal part that the other job published once the first's own had gone.
The entry now goes by the origins too. And if an upload's record was damaged, any file of that part's name was removed.

**Test.** `a_retraction_spares_the_equal_parts_of_a_job_that_knows_the_folder_by_another_name`,
`a_job_that_has_lost_its_staging_spares_the_equal_output_of_a_job_that_is_done`,
`a_retraction_spares_an_equal_part_that_another_job_publishes_where_it_has_removed_its_own`,
`a_retraction_removes_no_file_that_stands_where_a_damaged_upload_belongs` and, on a disk and on S3,
`a_job_that_has_lost_its_staging_removes_the_part_that_it_has_published_but_no_equal_one`.

**Cost.** One more request for each part that is staged, and a field for each in reports and commits. The log's format is the same. A commit from before has no origins, and goes by its checksums.
A job fails, and leaves the output alone, if its staging is lost and its published parts have also been touched or copied, or a new leader sees a third time for them. So it does if its store is put back to one commit while a later one is half published.
