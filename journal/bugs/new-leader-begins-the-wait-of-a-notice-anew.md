# A standby that took over during a notice waited for the store all over again

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Both members of a job got SIGTERM beside one spare, the store was slow, and the leader was killed 6.5 seconds later. The standby waited for 7 seconds more, by when the leavers' time was up. The job went from superstep 8,551 to 0.

**Cause.** A leader counts the wait from when it first sees a leaver, and reports do not say how old a notice is.

**Fix.** If a new leader hears of a notice within its first failure timeout, and other workers could take the only copies over, it gives the store only a superstep and a second, unless the upload is on course.
The waits for a move and for writers still begin anew, which belongs to [an open bug](leavers-wait-too-long-to-be-donors.md).

**Test.** `leavers_hand_on_although_the_leader_changes_within_their_notice`

**Cost.** Such leavers may hand their states to other workers although the store would have got them in time.
