# Root's commands break a store that belongs to another user

**Harm:** the cluster cannot start, or fails every job, until the files' owner is corrected. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After root had adopted a copy, the store's owner could not read its secret. After root had submitted a store's first job, later jobs failed for lack of rights in `jobs/`. Root's `doctor` called a sound store untrusted.

**Cause.** Commands make the store's files and folders as their caller, whoever owns the store. The doctor checks the owner even for root, which other clients do not.

**Fix.** `crates/store/src/folder/owner.rs` gives each file and folder that root makes in another user's store to the owner of the folder above it. Python writes such files through the command. A new secret keeps the old one's group, and `doctor` trusts a store in use as any other client does.

**Test.** `test_a_copy_that_root_adopts_stays_usable_by_its_owner`, `test_a_job_that_root_submits_harms_no_later_one` and `test_the_doctor_passes_a_sound_cluster_for_root`.

**Cost.** Root makes one more system call for each file that it writes.
