# A worker that saw an old copy of the store was never left out, so no checkpoint reached the store

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A worker's machine lost the mount that covered an old copy of the store, or the worker had been started on a backup. Its job computed 78,000 more supersteps without a checkpoint in the store,
and did them again after a restart. A new job failed after five attempts if most of its workers were such, since they could not find its list of input files.

**Cause.** A copy has the store's marks, so the worker's writes succeeded. The leader missed those files, but took that for a restore every time. A member that missed the list counted as broken down, even if the leader found the list sound.

**Fix.** A member is unfit once three more roll calls have missed its files than another member's. So is one that cannot read a list that the leader finds sound.
[A worker of a copy at another URL is now refused](worker-of-a-copy-joins-the-live-cluster.md).

**Test.** `the_segment_of_a_member_whose_uploads_never_reach_the_store_is_uploaded_by_another` and `members_that_miss_a_list_of_input_files_that_is_in_the_store_never_fail_the_job` (machines).

**Cost.** None.
