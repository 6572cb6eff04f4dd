# A pause for an urgent job wiped the aggregators' history

**Harm:** a part of a result was lost. **Status:** fixed. **Found by:** a tester of the queue.

**How it showed.** A job in Python made way for an urgent one, and lost no worker. Its `aggregator_history` then had `None` for every superstep before the pause.

**Cause.** The history lived only in the executors, and a job that yields its workers ends them.

**Fix.** The owner of the first partition saves the history with each checkpoint, and all members pool theirs when an attempt resumes. So no loss leaves a gap either.

**Test.** `test_a_job_that_has_made_way_for_an_urgent_one_has_its_whole_history`.

**Cost.** Up to 128 KiB in one segment of each checkpoint, and one round in each attempt. Built-in programs have neither.
