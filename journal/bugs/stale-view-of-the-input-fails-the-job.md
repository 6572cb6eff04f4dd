# One worker with a stale view of the input failed the whole job

**Harm:** starting over. **Status:** fixed. **Found by:** reading the code.

**How it showed.** It was seen only in the tests. A worker that found another size or time for an input file than the listing has, as a cache of attributes may make it, failed the job, although all others saw the file as it was listed.

**Cause.** A file that had changed counted as bad input, for which one member's word is enough. Only one that was missing or denied got a second opinion.

**Fix.** A member reports a changed file as it does a missing one. The coordinator then compares the input with its listing, and fails the job at once if it finds a change too. Otherwise it goes on without that worker,
and fails the job only if the trouble follows it. Edges that differ from those that were first read still fail the job at once.

**Test.** `an_input_that_has_changed_in_a_workers_view_fails_the_job_only_if_it_has_in_the_coordinators_too`, `a_changed_file_fails_the_check_and_a_vanished_one_only_a_read`

**Cost.** Every complaint about an input file waits for one more listing of the input, for 30 seconds at most. A change that only the workers see fails the job later, as a refusal does.

**The tests today.** `an_input_that_has_changed_in_a_workers_view_fails_the_job_only_if_it_has_in_the_coordinators_too` was removed in `d533f66`, with the code that [the pinned input](../pinned-input.md) has replaced.
