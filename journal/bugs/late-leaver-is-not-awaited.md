# A job does not wait for leavers that return moments apart

**Harm:** lost work. **Status:** fixed. **Found by:** the audit, with seed 1799428106 in the theme `disks`.

**How it showed.** All workers got SIGTERM, and their job stopped at superstep 615. The store was too slow to take that checkpoint. The workers came back with their disks,
and the next attempt began 11 ms before the last two members had joined. It resumed from 500, the checkpoint on the peers. The answer was right.

**Cause.** `Durability::choose` expects the last protected checkpoint, and looks at the last local one only if there is no such checkpoint. So it awaits no holder of a newer one that is only local,
however much is at stake. That is right after a crash, but not for the checkpoint at which all members have stopped on notice, which no peer can protect.

**Fix.** Once a member has been restarted with a segment of the newest checkpoint, the job expects the other members too. It waits for them until no worker has arrived for 5 s, or for as
long as going back would cost. That rule needs no memory of the notice, so it also serves a new leader after a restart of every process.

**Test.** `leavers_that_return_moments_apart_resume_from_the_checkpoint_of_their_notice` and `after_a_restart_of_every_process_the_last_member_is_awaited_only_as_part_of_the_wave`.

**Cost.** If some members return and others never do, the job resumes 5 s later, or by as much as it then redoes.
