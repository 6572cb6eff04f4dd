# One flipped bit in a survivor's own snapshot stopped a salvage, although every state was sound somewhere

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A paused job had to [save its checkpoint](a-younger-job-yields-its-only-checkpoint.md), and one survivor's snapshot shared spilled messages that had been
damaged on scratch. That member tried the same file for 24 failure timeouts, so its sound copies of the lost worker's states never reached the store. The job started from superstep 0.

**Cause.** A salvage left out damaged copies, but a snapshot that could not be read was dropped only when the next attempt began.

**Fix.** The salvage drops such a snapshot too, and saves the rest. The holder of those states saves its copies of them anyway.

**Test.** `a_member_whose_own_snapshot_is_spoilt_still_salvages_its_copies`.

**Cost.** None.

**The tests today.** `a_member_whose_own_snapshot_is_spoilt_still_salvages_its_copies` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
