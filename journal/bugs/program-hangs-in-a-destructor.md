# A user's Rust program that hung in a destructor held its job for ever

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The program is dropped when it is built again while loading, and its values when an attempt ends. A `Drop` that blocked there kept the job `loading` or `recovering`.

**Cause.** Those drops lay outside every chore, so the guard did not see them.

**Fix.** The program, the engine that holds its values and messages, and the aggregates are kept in a wrapper whose drop is a chore. So are the messages that a superstep holds meanwhile: its arrivals, its outcomes and its threads' working memory.

**Test.** `a_program_that_hangs_outside_the_calls_of_its_vertices_fails_its_job_too`, `working_memory_and_the_results_before_an_error_are_dropped_within_a_call_scope` and `a_program_whose_values_hang_as_an_attempt_drops_them_fails_its_job`.

**Cost.** None.
