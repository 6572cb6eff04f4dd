# A job that cannot save keeps an urgent one from starting

**Harm:** an urgent job waits until a lesser one ends. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Another program kept one member's scratch disk full, the store was slow, and there was no spare. A job with a higher priority stayed queued, while the lesser one stopped and went on again and again.
With a fast store the urgent job starts, since an uploaded checkpoint gives its memory up to the next.

**Cause.** A preempted attempt ended only once every member had kept its segment, and `Mover::step` renewed the order to stop without end.

**Fix.** A preempted job that misses a checkpoint goes on trying for as long as its unsaved work had taken by then, and for two failure timeouts at least. It then gives its workers up, and later resumes from its last checkpoint.
It computes on during the wait, since it may finish or get a checkpoint through. That work does not lengthen the wait, which would otherwise never end, and a job that stood still instead would resume from the same checkpoint.

**Test.** `an_urgent_job_waits_for_one_that_cannot_save_as_long_as_the_unsaved_work_took`, and `test_p415_an_urgent_job_gets_the_workers_of_one_that_cannot_save` on real processes.

**Cost.** The lesser job redoes all that it has not saved, including what it computed during the wait. A new leader begins the wait again.
