# A second SIGTERM during a move started the job over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A worker got SIGTERM while the move away from another was being logged. It exited as soon as it heard of the
new attempt, with what the first had handed to it.

**Cause.** A worker that had been given notice began no attempt.

**Fix.** It now begins any attempt that names it, with the executor that it has, and leaves by a second move. The leader also
waits for a leaver in an attempt that is still recovering, if that may have the only copies of the checkpoint.

**Test.** `a_worker_whose_notice_comes_as_a_move_is_logged_leaves_by_a_second_move`

**Cost.** None.
