# The simulator excused workers with notice that a paused job let go unsaved

**Harm:** test. **Status:** fixed. **Found by:** a check of the tests with planted bugs.

**How it showed.** Found during the fixes. With a bug planted that dismisses workers with notice at every pause, without saving their checkpoint, the simulator's seeds passed.

**Cause.** The check let a paused job dismiss such workers whenever no member stayed to take their states over, although the store could have taken them. No fault aimed at the last workers of a paused job either.

**Fix.** That is no excuse any more if the members have all of a checkpoint from before their notice, and no fault has hit them in the attempt. `--exodus` gives notice to all workers once their jobs have paused.
The planted bug fails 81 of its first 100 seeds, and 27 with the old check. These seeds also failed without it for as long as [the last leaver could go unsaved](a-new-leader-lets-the-last-leaver-go-unsaved.md).

A first version also counted checkpoints that were completed after the notice. That gave a false alarm, since a job need only save what it had computed before.

**Test.** `the_workers_of_a_paused_job_save_its_checkpoint_before_they_all_leave`, and `scripts/planted-bugs leavers-go-unsaved-at-a-pause`.

**Cost.** None.
