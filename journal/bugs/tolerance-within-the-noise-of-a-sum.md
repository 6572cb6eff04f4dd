# A tolerance within the noise of a sum stopped by the number of workers

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review that listed the known bugs, and shown by a tester of the core.

**How it showed.** Bisection found a `--tolerance` with which one worker made another number of updates than three. The ranks then differed by far
more than 1e-9.

**Cause.** The last bits of every rank, and so of an update's change, depended on the order of sums. [A least
tolerance](tight-tolerance-stops-by-the-number-of-workers.md) had only made that rare.

**Fix.** A job with a tolerance adds up its messages and aggregators in double-double arithmetic, and all jobs do so with out-weights and the weights
of seeds. Each sum is rounded once, at its end, so ranks have the same bits on any workers. A sum whose terms span more than about 15 decades is not
exact, but is right to about 30 digits, so it could only round otherwise by a second coincidence.

Rounding the change would merely move the boundary. Binned sums are the same for any terms, but would take 32 bytes a message. `verify` has its own
order of operations, so it still accepts either update after a close call.

**Test.** `the_change_that_decides_when_to_stop_has_the_same_bits_on_any_workers`.

**Cost.** With a tolerance, messages have 16 bytes and supersteps take about twice as long. For 56 updates of `web?scale=20` on four workers of a busy
machine, three alternating runs of a development build took 1.0, 1.1 and 1.3 s before, and 3.2, 2.2 and 2.2 s after. Traffic went from 496 to 993 MiB.
The memory advised for scale 22 went from 206 to 215 MiB. Jobs without a tolerance are unchanged.
