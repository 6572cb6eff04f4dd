# A sound machine is moved out if the job's messages fill its link from the first moment

**Harm:** a job is narrower for a while. **Status:** open. **Found by:** the tests of the state machines.

**How it showed.** Sixteen machines have equal links, and two of them carry a fifth more. One of those is moved out, and is taken back without a rollback once the job has proved no faster. It stays if the traffic was even for the first two seconds.

**Cause.** A link that has never been seen to keep up looks like a slow one, and only a trial move tells them apart.

**Fix.** None yet.

**Test.** `a_machine_stays_whose_link_is_full_from_the_first_moment` is expected to fail. `busier_machines_that_leave_in_vain_are_taken_back_without_a_rollback_and_then_stay` bounds the harm.

**Cost.** None.
