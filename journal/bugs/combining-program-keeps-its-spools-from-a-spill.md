# A program with a combiner never gave its spools up to a spill

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. `sssp --predecessors` ran in tight memory, on a scratch disk that its spools had filled. A quiet superstep had to spill 2 MiB, and the worker
was evicted as unfit. Without checkpoints it was taken back with the same spools for ever.

**Cause.** Room was made only for programs that have no combiner or send by id, but the others spill too in quiet supersteps.

**Fix.** Any spill that finds the disk full now makes room, and [spools leave a margin](spools-fill-the-disk-of-the-store-or-the-output.md).

At first such a job was also failed if no room could be made, as one is whose own messages fill the disks. A tester of the fix showed that with a disk that another file had filled for a while.
It now waits for room, as it did before.

**Test.** `spools_leave_room_on_their_disk_and_go_when_the_output_needs_more` shows that such a program gives its spools up on a full disk.

**Cost.** None beyond that of the other page.
