# Up to 17 workers, nearly any two losses together took both copies of some state

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; the guarantees already admitted it.

**How it showed.** The guarantees admitted it. The job went back to the store's checkpoint, or to the start if there was none yet. On 800 workers it was one pair in 25.

**Cause.** A worker's 16 partitions had 16 different holders, and losing it with any of them lost the checkpoint.

**Fix.** All of a worker's states go to one holder, in a ring, so one pair in (N − 1)/2 is fatal: one in 8 on 17 workers, and one in 400 on 800. Each member holds as many copies as before. Copies of the graph stay spread, since they decide who takes a partition over. If one machine has most of the workers, the states stay spread too. Broken links are still tried again before several workers are evicted.

**Test.** `few_pairs_of_members_have_both_copies_of_a_state_and_none_holds_more_than_it_has`, and the simulator must see a job resume from its peers without a pair.

**Cost.** A worker's checkpoint goes over one link, and a lost worker's state is sent on to its new owners by one holder, which takes one more round. Until the next checkpoint that holder may keep two workers' states. None of this has been timed.

**The tests today.** `few_pairs_of_members_have_both_copies_of_a_state_and_none_holds_more_than_it_has` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
