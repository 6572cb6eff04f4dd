# Members that get SIGTERM during a long write can take the last checkpoint with them, if the store is slow too

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM just after the last superstep, and their parts took over 15 seconds to write. The job went from superstep 380 back to 200, with two spares or without.

**Cause.** The job gives writers all of its 15 seconds, which leaves donors only three. The last upload was being put off for the output's sake all that time, and without spares [no salvage followed the wait](a-new-leader-lets-the-last-leaver-go-unsaved.md).

**Fix.** The case that showed the bug is fixed: if the writers with notice may have the only copies, the last upload begins at once. Without spares, a salvage also follows the wait.
The checkpoint is still lost if the write and the upload both take over 15 seconds, and sending a member's states takes over three.
A wait of 7 seconds closed most of that gap, but was undone, since it [broke off writes that would have ended in time](writers-with-notice-are-broken-off.md). To have both, writers would have to report how far they have got, or send their states to spares while they write.

**Test.** `the_last_upload_is_hurried_only_if_writers_with_notice_have_the_only_copies`, `the_last_upload_waits_for_the_output_unless_it_is_hurried`.
`writers_that_have_the_only_copies_become_donors_in_time_if_neither_they_nor_the_store_get_on` is expected to fail.

**Cost.** The orders have one more field. A hurried upload competes with the output for the network and the store.
