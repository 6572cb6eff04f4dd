# A new leader sent a paused job's leaver away with the only copies, because the other survivors had yet to find it

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. A job of three was paused after a loss, and its leader was killed. One survivor got SIGTERM, and the other found the standby 0.2 seconds later than it did.
The leaver went at once, and the job went back to the store's checkpoint.

**Cause.** A paused job kept a leaver only while some worker in sight could take its states, or for as long as a salvage was worth waiting for. A member that was out of touch counted for neither.

**Fix.** A leaver that may have the only copies also stays while any member or reserve is out of touch and is not known to be dead.

**Test.** `a_leaver_of_a_paused_job_waits_for_an_heir_that_is_late_to_find_the_new_leader` (machines).

**Cost.** If such a worker never comes back, and the store does not get the checkpoint, the leaver uses all of its 20 seconds. At first it [did not always try to save meanwhile](leavers-idle-beside-a-silent-member.md).
