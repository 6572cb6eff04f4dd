# An unfit worker is evicted with the only copies of its states if its holder has no room for them

**Harm:** starting over. **Status:** open.

**How it showed.** Found during the fixes, in one of 20,000 runs of the simulator: `lockstep-sim --trace 942008483 --peers`. After a move, a member has no room
for the copies that it is sent, another has notice, and a third cannot build its partitions because its scratch disk is full. That one is evicted with
the only copies of some states, and a spare takes its rank. The job has no checkpoint in the store, and starts over although the worker is alive and has them.
This has not been shown with real processes.

**Cause.** Only members send states. A worker that is to be left out can save them only by a copy to its holder, in the attempt for which it is kept.
If that copy is refused, it is evicted all the same, and nothing brings its states to the spare, which would have room for them as their owner.

**Fix.** [Keeping the unfit worker for one attempt](unfit-worker-is-evicted-with-the-only-copies.md) was tried, and is not enough here: the copy is refused again.
What is left to try is to seat such a worker beside its successor without partitions, so that the transfers at the start of the attempt take its states to
their new owners, and to let it go then.

**Test.** `an_unfit_worker_whose_holder_has_no_room_for_its_states_still_hands_them_on` aims that fault at a hundred runs, and is expected to fail.

**Cost.** None.
