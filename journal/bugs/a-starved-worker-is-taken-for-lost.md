# A worker that gets no processor time for a failure timeout is taken for lost

**Harm:** a rollback. **Status:** a limit that the manual states. **Found by:** the review that listed the known bugs.

**How it showed.** On [an overloaded machine](tests-starve-each-other.md), jobs lost workers that no fault had hit. The guarantees said that a worker which is only short of processor time is not taken for frozen.

**Cause.** Such a worker sends nothing, so its peers and the leader see the same as of a frozen one, which must be given up within that timeout.

**Fix.** None. It would take a witness on the worker's machine that still runs and can see why the worker does not. A longer `--failure-timeout` makes the case rarer.

**Test.** `a_worker_without_processor_time_is_taken_for_lost_only_after_a_failure_timeout` asserts what [the guarantees](../../docs/guarantees.md#a-lost-worker-costs-time) now say.

**Cost.** None.
