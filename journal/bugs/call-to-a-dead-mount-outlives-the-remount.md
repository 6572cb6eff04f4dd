# A job waited for ever for a dead mount that had been mounted anew

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A FUSE mount was stopped under all processes, taken away with `umount -l`, and mounted again. A job that was loading or writing stayed `paused`. One that was computing saved no further checkpoint.

**Cause.** A call that the old mount never answers keeps its thread, and nothing gave such a call up. No worker is left out when all of them wait.

**Fix.** Each process notes the mounts on which a call may have begun. It abandons a call that has lasted 5 s once the mount under its path has been replaced by another at the same point. A coordinator or a worker takes that for an outage and tries again. A member reports its machine unfit: it keeps its executor if only an upload hung, and otherwise that ends. Reporting a breakdown was tried, but machines that are mended one by one could then add up to the job's failure. A time limit would also end calls that are only slow.

**Test.** `an_operation_that_hangs_is_answered_once_its_folder_has_been_mounted_anew` and `an_abandoned_call_is_a_loss_unless_its_thread_has_left_a_rescue`. Whole jobs were tried by hand on `bindfs`, with the input, the output, the store and all three on the mount.

**Cost.** Each process reads `/proc/self/mountinfo` once a second. A remount after a hang costs a rollback, to the store's checkpoint if all executors end at once.
