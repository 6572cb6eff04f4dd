# Members that get SIGTERM during a long write can take the last checkpoint with them, if the store is slow too

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM just after the last superstep, and their parts took over 15 seconds to write. The job went from superstep 380 back to 200, with two spares or without.

**Cause.** The job gives writers all of its 15 seconds, which leaves donors only three. The last upload was being put off for the output's sake all that time, and without spares [no salvage followed the wait](a-new-leader-lets-the-last-leaver-go-unsaved.md).

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `writers_hand_the_checkpoint_on_although_neither_they_nor_the_store_get_on`.
