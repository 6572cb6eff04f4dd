# A job that waited for its input held an urgent one up, and a path could hide a hung mount

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of checkpoints and recovery, and the review of the design.

**How it showed.** An urgent job waited 59 s behind one that was paused for a missing file. By reading, a worker whose mount hung was never left out if the path had "quota" in it.

**Cause.** Only a sound attempt could be ended for a preemption. The leader took any obstacle with that word for a lack of room.

**Fix.** A preemption ends the pause for a file. The leader looks for the system's whole phrase, "quota exceeded". That is still a decision by text, since the store's errors have no type for it.

**Test.** `a_job_that_waits_for_a_missing_file_makes_room_for_an_urgent_one_at_once` and `members_that_alone_are_kept_from_storage_are_left_out_whatever_keeps_them`.

**Cost.** None.
