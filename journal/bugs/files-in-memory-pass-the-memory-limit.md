# A user's binary, and checkpoints that a disk had refused, were outside the executor's budget

**Harm:** memory, and so a killed pod. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** By reading. A binary with symbols has over 300 MB, and was held twice while it was fetched, under any limit.

**Cause.** Both were files in memory. A cgroup counts those, but they are resident in no process, and the budget looked only at the executor.

**Fix.** A binary is streamed to an unnamed file on scratch. If that is not possible, it is admitted before it goes to memory. The worker tells its executor what checkpoints it has in memory.
Admission, all later requests and the monitor count both. The worker in turn leaves free what the job was admitted with, so that its files cannot make a recovery on the same share impossible.

**Test.** `a_users_binary_counts_as_memory_where_scratch_has_no_room_for_it` and `the_memory_that_the_workers_checkpoints_take_cannot_be_asked_for`.

**Cost.** A binary takes scratch space. A worker that is short of both disk and memory keeps fewer checkpoints. A worker that cannot even hold the binary advises only enough for that.
