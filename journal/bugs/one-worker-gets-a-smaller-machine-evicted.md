# One worker that could not reach a smaller machine got that whole machine evicted

**Harm:** broken promise. **Status:** open where the complaints come apart. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. One worker of a machine with three could not reach either worker of a machine with two. Both of those were evicted, so the job went on with four members where five could have stayed.

**Cause.** [The rule for two machines that complain of each other](the-larger-of-two-machines-is-evicted.md) compared how many members they have, although only one member of the larger was involved.

**Fix.** The rule compares how many members each machine has on the broken links between the two.

**Test.** `one_worker_that_misses_all_of_a_smaller_machine_goes_alone` (machines). `one_worker_that_misses_a_smaller_machine_goes_alone_although_the_complaints_come_apart` is expected to fail.

**Cost.** If the complaints involve as many members on each side, the rule does not decide, and more workers than necessary may still be evicted.
With real processes, the smaller machine still went in 4 of 8 runs of this case. It went in all 11 before this fix, and more than the one worker went in 3 of 11 before the rule existed.
