# Members that had lost their leader computed on while the job showed as paused

**Harm:** broken promise. **Status:** fixed. **Found by:** the check of the promises at `2fdcd74`.

**How it showed.** With the leader cut off from its workers, the status said `paused` while they ran 750 supersteps.

**Cause.** A worker without a leader let its executor carry on without end.

**Fix.** After a failure timeout without a directive, the worker holds its executor before the next superstep, until a leader is
heard.

**Test.** `members_that_have_heard_no_leader_for_a_failure_timeout_are_held_until_they_do` and
`a_member_that_is_held_begins_no_superstep_until_it_is_released`

**Cost.** A job stands still while it has had no leader for longer than a failure timeout. Nothing is redone. The orders have one
more field.
