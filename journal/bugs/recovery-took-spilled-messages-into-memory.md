# A recovery took a lost worker's spilled messages into memory

**Harm:** memory. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job whose uncombined messages spill lost a worker. A user's program then failed with "ran out of its worker's memory", and `lcc` went beyond `--memory` by the size of the lost inbox.

**Cause.** Transferred states arrived in memory without a limit, and verifying a copy loaded all of its frames.

**Fix.** Copies are verified, read and passed on one frame at a time. An owner keeps the messages of a state on scratch, and only the blocks of its vertices in memory, for which its budget has room.

**Test.** `an_owner_keeps_the_messages_of_a_state_on_scratch_whether_it_is_sent_them_or_holds_them`.

**Cost.** A recovery writes such messages to scratch once more, and reads them from there twice.

**The tests today.** `an_owner_keeps_the_messages_of_a_state_on_scratch_whether_it_is_sent_them_or_holds_them` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
