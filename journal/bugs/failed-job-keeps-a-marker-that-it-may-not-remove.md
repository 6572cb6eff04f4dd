# A failed job keeps its `_SUCCESS` while the storage refuses to remove it

**Harm:** a reader that goes by the marker alone takes a wrong part. **Status:** a documented limit. **Found by:** the review that listed the known bugs.

**How it showed.** Another program replaces a part just as the marker appears, and the storage refuses deletions from then on. The job fails after 20 s, and `wait` exits with 1. The marker stays until the storage lets it go.

**Cause.** No store can make the marker's creation depend on the parts, so a false one can only be taken back, and that needs the storage.

**Fix.** None is possible while the refusal lasts. A job tries a deletion before it starts, so the right must have been withdrawn since. Every leader tries the removal again until the job expires.
Keeping the job open meanwhile would leave the same marker before the same readers, and would hide the failure from those who `wait`. [Such a wait](committed-job-can-never-end.md) has been a bug before.

**Cost.** None.

**How it was closed.** [The manual](../../docs/output.md#reading-it) states the limit.

**Test.** `a_failed_job_loses_its_marker_as_soon_as_its_storage_allows`.
