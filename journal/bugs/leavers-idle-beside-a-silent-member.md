# Workers with notice idled for 18 seconds beside a silent member, and saved nothing

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. A job needed all of its three workers. One froze, and the other two got SIGTERM with under a second of computing at stake. They had the whole checkpoint between them
and stayed for 18 seconds, but the job went back to the store's checkpoint.

**Cause.** The wait for a checkpoint, which the frozen member blocked, ended before the job paused. A paused job ordered no salvage for leavers whose wait had ended,
but [it kept them for the silent member](a-leaver-does-not-wait-for-a-late-heir.md).

**Fix.** Leavers that are kept in any case salvage the checkpoint.

**Test.** `leavers_save_the_checkpoint_although_the_only_other_member_is_silent` (machines).

**Cost.** The store gets one more checkpoint. The leavers still stay until the silent member has been given up and the checkpoint is saved. If they had been made its donors first, they may use all of their 20 seconds.
