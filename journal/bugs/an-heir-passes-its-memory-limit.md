# A worker that took over the states of a job that had to pause passed its memory limit

**Harm:** memory. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Both members of a job got SIGTERM while the store was slow, and the only spare had `--memory 40MiB`. It took all states, and had 66 MiB for as long as the pause lasted.

**Cause.** This was a regression. An owner kept the blocks of its states in memory unasked, since its budget had room for them. The owners to which
[leavers hand on before a pause](a-halt-sends-a-needed-leaver-away.md) need not have the memory to compute.

**Fix.** In an attempt with donors, those blocks take half of the free memory, then scratch, and then the other half. A worker that has room in neither is unfit, and the donors keep the states.

**Test.** `an_heir_keeps_no_more_blocks_of_state_in_memory_than_it_has_room_for`.

**Cost.** An owner that is short of memory writes states to scratch, and reads them back when the job resumes. No format has changed.

**The tests today.** `an_heir_keeps_no_more_blocks_of_state_in_memory_than_it_has_room_for` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
