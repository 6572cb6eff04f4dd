# A retraction removes the equal parts of a job that knows the folder by another name

**Harm:** lost data. **Status:** open.

**How it showed.** Found during the fixes. Two jobs with equal answers hold one folder under two names. The first is committed, has
published nothing and loses its staged parts. The second has published some of its parts. The first takes those for
its own and begins to remove them. If the second publishes the rest and `_SUCCESS` between the first's last listing and its removals, the second is
`done`, and the folder is left with `_SUCCESS` but without those parts. An output that has its `_SUCCESS` before the retraction is planned is spared.

**Cause.** Once a part's source is gone, `check_own` takes a file of its name, size and checksum for that part. A part that was an upload
has no checksum, so its name and size suffice. A claim goes by the folder's name, so neither job sees the other's.

**Fix.** [Replacing a lost marker](lost-marker-retracts-sound-parts.md) avoids the retraction if all parts are there and have seals, but not
otherwise. Asking for the version in the part's seal would not do: a copy in a bucket has a version of its own, and
machines may see different versions of one file, so ordinary retractions would fail their jobs. Another listing only narrows the window.
What is left to try is a proof that outlasts the staging. The first part decides whose the folder is, so it could carry the job's key as a
label, as `_SUCCESS` carries the receipt, or its published version could be logged. A retraction would then remove nothing without that proof.

**Test.** `a_retraction_spares_the_equal_parts_of_a_job_that_knows_the_folder_by_another_name` is expected to fail.
`a_job_that_has_lost_its_staging_spares_the_equal_output_of_a_job_that_is_done` passes. Neither has a part that is an upload.

**Cost.** None.
