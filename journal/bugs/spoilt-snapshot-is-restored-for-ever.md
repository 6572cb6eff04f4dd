# One flipped bit in the spilled messages of a snapshot hung a job that could not spare that worker

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. The worker was evicted for a scratch file that had changed, and was taken back with the same executor. It restored the same snapshot and
failed on the same page, for ever, although its holder and the store had sound copies.

**Cause.** Copies are verified before they are used, but a member's own snapshot was taken on trust and was never dropped.

**Fix.** A read that fails marks its scratch file. At the start of an attempt, a member drops each snapshot that has messages in such a file.

**Test.** `a_member_whose_own_snapshot_is_spoilt_takes_its_states_from_their_holder` and `a_read_that_fails_marks_all_of_its_file_as_spoilt`.

**Cost.** None.

**The tests today.** `a_member_whose_own_snapshot_is_spoilt_takes_its_states_from_their_holder` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
