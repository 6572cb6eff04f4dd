# Workers that had notice waited so long for a slow store that they had no time left to hand on to spares

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Both members of a job got SIGTERM while two spares were idle. The store was too slow for a checkpoint, and the states needed 6 s to
reach the spares. The attempt with donors began after 15 s, they left 3 s later, and the job went to superstep 0.

**Cause.** If no move was possible, the job waited for the store for as long as it had at stake, up to 15 s, whether or not donors were to follow. A leader that had notice
too left after 16 s, and the donors with it.

**Fix.** If the leavers alone have part of the checkpoint and other workers could take it, the wait is shorter. It is one superstep and a second if the job can go on with spares, and
7 s at most if it must pause. A donor goes on without a leader, since its transfers need none.

At first the wait was cut even if the upload was getting on well, which [lost the checkpoint in a staggered shutdown](a-staggered-shutdown-loses-the-checkpoint.md).

**Test.** `leavers_do_not_wait_for_the_store_if_other_workers_stay` and `leavers_hand_on_although_their_leader_has_notice_too`.

**Cost.** A checkpoint that the store would have had after a longer wait, but showed no sign of, is then only on the other workers, and what was computed since the one on the peers is done again.
