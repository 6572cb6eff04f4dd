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
`a_checkpoint_outlasts_an_eviction_that_follows_a_recovery` and `a_job_goes_on_from_fragments_if_nobody_can_reach_an_evicted_worker`.
In that one the donor takes the owner's place. In `a_small_evicted_worker_that_nobody_can_reach_holds_nothing_up` it cannot, and the job has to take the owner back.

**Cost.** That of donors.
