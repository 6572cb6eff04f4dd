# An urgent job lost its claim on workers

**Harm:** hang. **Status:** fixed. **Found by:** a tester of checkpoints and recovery.

**How it showed.** After four losses, an urgent job stayed paused while a lesser one ran. Another stayed short-handed, because a lesser job took its returning workers.

**Cause.** A job lost the right to preempt after three attempts without progress, and only progress gave it back. A running job asked the scheduler for nothing.

**Fix.** Losses count against a job [only from the twelfth](two-faults-are-laid-at-the-wrong-door.md), and one that has stalled by its members' own failures preempts again after 24 failure timeouts. A short-handed job
states how many workers it lacks. The scheduler keeps free ones from jobs with less priority, and pauses such jobs once the move is known to pay.

**Test.** `an_urgent_job_pauses_a_lesser_one_after_loss_upon_loss` and the three tests after it in `scheduling.rs`.

**Cost.** Workers may stand idle while a short-handed job loads.
