# One worker that could not reach a smaller machine got that whole machine evicted

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. One worker of a machine with three could not reach either worker of a machine with two. Both of those were evicted, so the job went on with four members where five could have stayed.

**Cause.** [The rule for two machines that complain of each other](the-larger-of-two-machines-is-evicted.md) compared how many members they have, although only one member of the larger was involved.

**Fix.** The rule compares how many members each machine has on the broken links between the two. And no machine is evicted whole if all of its broken links end at one worker,
whether the complaints come together or in several attempts.

**Test.** `one_worker_that_misses_all_of_a_smaller_machine_goes_alone` and `one_worker_that_misses_a_smaller_machine_goes_alone_although_the_complaints_come_apart` (machines), and on real processes `a_worker_that_cannot_reach_a_smaller_machine_goes_alone`.

**Cost.** One broken link does not tell which end is at fault, so a sound worker may be out until the second complaint comes, which costs a further rollback.
