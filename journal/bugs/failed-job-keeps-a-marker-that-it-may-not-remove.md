# A failed job keeps its `_SUCCESS` while the storage refuses to remove it

**Harm:** a reader that goes by the marker alone takes a wrong part. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** Another program replaces a part just as the marker appears, and the storage refuses deletions from then on. The job fails after 20 s, and `wait` exits with 1. The marker stays until the storage lets it go.

**Cause.** No store can make the marker's creation depend on the parts, so a false one can only be taken back, and that needs the storage.

**Fix.** None is possible while the refusal lasts. A job tries a deletion before it starts, so the right must have been withdrawn since. Every leader tries the removal again until the job expires.
Keeping the job open meanwhile would leave the same marker before the same readers, and would hide the failure from those who `wait`. [Such a wait](committed-job-can-never-end.md) has been a bug before.

**Test.** `a_failed_job_has_no_marker_although_its_storage_refuses_to_remove_it` is expected to fail, after it has shown that the marker goes once it may.

**Cost.** None.
