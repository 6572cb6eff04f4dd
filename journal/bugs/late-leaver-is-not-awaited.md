# A job does not wait for leavers that return moments apart

**Harm:** lost work. **Status:** open. **Found by:** the audit, with seed 1799428106 in the theme `disks`.

**How it showed.** All workers got SIGTERM, and their job stopped at superstep 615. The store was too slow to take that checkpoint. The workers came back with their disks,
and the next attempt began 11 ms before the last two members had joined. It resumed from 500, the checkpoint on the peers. The answer was right.

**Cause.** `Durability::choose` expects the last protected checkpoint, and looks at the last local one only if there is no such checkpoint. So it awaits no holder of a newer one that is only local,
however much is at stake. That is right after a crash, but not for the checkpoint at which all members have stopped on notice, which no peer can protect.

**Fix.** None yet. The job should expect the checkpoint of a stop, and wait for its holders for as long as going back would cost. Remembering that checkpoint in `order_transfers`, and expecting it in `choose`, did not make the test pass; why was not traced.

**Test.** `leavers_that_return_moments_apart_resume_from_the_checkpoint_of_their_notice` is expected to fail.

**Cost.** None.
