# The test of copies on scratch could lose its worker when the store was ahead

**Harm:** test. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. `short_of_memory_copies_go_to_scratch_and_a_full_scratch_disk_costs_only_the_copies` holds the reading of checkpoints, so it hangs if the job goes back to the store's.

**Cause.** An upload can overtake the copy of its checkpoint, and a loss just then rightly goes back to the store's.

**Fix.** The test holds the uploads, and kills the worker once the peers have the store's newest checkpoint or a later one. Waiting for that without the hold only made the failure rarer. The assertions are unchanged.

**Test.** The same test.

**Cost.** None.

**The tests today.** `short_of_memory_copies_go_to_scratch_and_a_full_scratch_disk_costs_only_the_copies` has become `short_of_memory_and_with_a_full_scratch_disk_a_loss_costs_no_checkpoint`.
