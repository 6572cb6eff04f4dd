# Root's commands break a store that belongs to another user

**Harm:** the cluster cannot start, or fails every job, until the files' owner is corrected. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** After root had adopted a copy, the store's owner could not read its secret. After root had submitted a store's first job, later jobs failed for lack of rights in `jobs/`. Root's `doctor` called a sound store untrusted.

**Cause.** Commands make the store's files and folders as their caller, whoever owns the store. The doctor checks the owner even for root, which other clients do not.

**Test.** `test_a_copy_that_root_adopts_stays_usable_by_its_owner`, `test_a_job_that_root_submits_harms_no_later_one` and `test_the_doctor_passes_a_sound_cluster_for_root`, in `python/tests/known_issues/test_known_store_tools.py`, are expected to fail. They need root, which CI is, and are skipped for other users. No fix has been tried yet.
