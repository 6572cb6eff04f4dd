# An unfit worker was evicted with the only copies of its states if its holder had no room for them

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 20,000 runs of the simulator: `lockstep-sim --trace 942008483 --peers`. After a move, a member has no room
for the copies that it is sent, another has notice, and a third cannot build its partitions because its scratch disk is full. That one is evicted with
the only copies of some states, and a spare takes its rank. The job has no checkpoint in the store, and starts over although the worker is alive and has them.
This has not been shown with real processes.

**Cause.** Only members sent states. A worker that was to be left out could save them only by a copy to its holder, in the attempt for which it was kept.
If that copy was refused, it was evicted all the same, and nothing brought its states to the spare, which would have had room for them as their owner.

**Fix.** [Keeping the unfit worker for one attempt](unfit-worker-is-evicted-with-the-only-copies.md) was not enough, since the copy was refused again.
It is now a [donor](worker-stuck-in-a-write-takes-the-only-copies.md), which sends its states to their new owners and not to a holder.
The leader also took a checkpoint for copied once the members computed from it, although the copies might have been refused. It now goes by their word.

**Test.** `an_unfit_worker_whose_holder_has_no_room_for_its_states_still_hands_them_on` aims the fault at a hundred runs of the simulator, of which 68 started over before the fix.
`a_worker_whose_holder_has_had_no_room_since_a_recovery_hands_its_states_on_when_it_is_evicted` and `a_donor_that_an_owner_cannot_reach_is_given_up_if_the_job_cannot_do_without_that_owner`.
In that one the donor takes the owner's place. In `a_donor_that_is_too_small_to_take_the_place_of_an_owner_which_cannot_reach_it_is_given_up` it cannot, and the job has to take the owner back.

**Cost.** That of donors.
