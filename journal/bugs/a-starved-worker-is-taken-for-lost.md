# A worker that gets no processor time for a failure timeout is taken for lost

**Harm:** a rollback. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** On [an overloaded machine](tests-starve-each-other.md), jobs lost workers that no fault had hit. The guarantees say that a worker which is only short of processor time is not taken for frozen.

**Cause.** Such a worker sends nothing, so its peers and the leader see the same as of a frozen one, which must be given up within that timeout.

**Fix.** None. It would take a witness on the worker's machine that still runs and can see why the worker does not. A longer `--failure-timeout` makes the case rarer.

**Test.** `a_worker_that_only_waits_for_a_processor_stays` is expected to fail. It plays starvation as a freeze, so a fix must also give its model that witness.

**Cost.** None.
