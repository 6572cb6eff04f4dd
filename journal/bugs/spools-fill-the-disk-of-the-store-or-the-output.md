# A job waited for ever for room that only its own spools took

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. `lockstep run` had its store and its scratch in one small temporary folder. The spools filled that to the last byte, and the job
paused when it had to write the log. The same happened when scratch shared a disk with the output. The spools have no names, so the user found nothing to delete.

**Cause.** Spools grew until a write failed, and were dropped only once the store had a checkpoint.

**Fix.** Spools leave a margin free. Every member watches its disk while it has any, and drops them when half of the margin is gone or when its own write finds no room.

**Test.** `spools_leave_room_on_their_disk_and_go_when_the_output_needs_more`.

**Cost.** An input whose spools only just fitted is now partly read twice. Every executor has one more thread for as long as it has spools.
