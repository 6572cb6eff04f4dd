# An uncompiled run dropped weights beside properties, and refused times

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A table had its weights in `distance`, beside a property. The job read both, and `run_uncompiled` gave every edge the
weight 1. It also refused a property that was a time, which a job reads as an integer.

**Cause.** Once a program had properties, `rows_of` passed over every column that it did not know. It turned times into Python's objects.

**Fix.** Beside properties it chooses the weights by the engine's well-known names, and it casts times to their integers.

**Test.** `test_weights_and_times_are_read_alike_both_ways`.

**Cost.** None.
