# A job or a command waited for a mount that hung, and did not say so

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With a FUSE mount stopped under the coordinator, or under all workers, a job stayed `queued`, `loading` or `writing` with no reason or a misleading one. A process that started on such a store wrote nothing.

**Cause.** Only errors were shown, and a dead mount gives none.

**Fix.** A coordinator's task names a folder that has answered none of its calls for 10 s, and the status shows the calls that members report as unanswered. An inspector's first try ends after 10 s at a standstill instead of 60. Every process warns of a call that has lasted 5 s, and again each minute.

**Test.** `a_job_names_the_output_that_does_not_answer_its_coordinator`, `a_job_names_the_folder_that_answers_none_of_its_members`, `a_job_says_soon_that_its_input_does_not_answer_the_coordinator` and `a_process_that_starts_on_a_mount_which_hangs_says_so_and_goes_on_once_it_answers`.

**Cost.** One more thread in each process, which wakes once a second. A listing that stands still for over 10 s is begun again once.

**The tests today.** `a_job_says_soon_that_its_input_does_not_answer_the_coordinator` was removed in `d533f66`, with the code that [the pinned input](../pinned-input.md) has replaced.
