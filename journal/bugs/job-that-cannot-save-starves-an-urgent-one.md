# A job that cannot save keeps an urgent one from starting

**Harm:** an urgent job waits until a lesser one ends. **Status:** open. **Found by:** a tester of the core.

**How it showed.** Another program kept one member's scratch disk full, the store was slow, and there was no spare. A job with a higher priority stayed queued, while the lesser one stopped and went on again and again.
With a fast store the urgent job starts, since an uploaded checkpoint gives its memory up to the next.

**Cause.** A preempted attempt ends only once every member has kept its segment, and `Mover::step` renews the order to stop without end.

**Test.** `test_p415_an_urgent_job_gets_the_workers_of_one_that_cannot_save` is expected to fail.
