# A sound machine is moved out if the job's messages fill its link from the first moment

**Harm:** a job is narrower for a while. **Status:** a limit that the manual states. **Found by:** the tests of the state machines.

**How it showed.** Sixteen machines have equal links, and two of them carry a fifth more. One of those is moved out, and is taken back without a rollback once the job has proved no faster. It stays if the traffic was even for the first two seconds.

**Cause.** A link that has never been seen to keep up looks like a slow one, and only a trial move tells them apart.

**Fix.** None. [The guarantees](../../docs/guarantees.md#a-network-partition-never-hangs-a-job) state the limit.

**Test.** `a_busier_machine_is_moved_out_only_if_its_link_has_never_kept_up` shows both cases. `busier_machines_that_leave_in_vain_are_taken_back_without_a_rollback_and_then_stay` bounds the harm.

**Cost.** None.
