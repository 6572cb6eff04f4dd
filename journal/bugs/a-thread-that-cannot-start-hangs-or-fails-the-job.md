# A thread or a process that could not be started hung a run, crippled a process for good, or failed the job

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Under a limit of 24 to 57 processes, 10 of 12 runs printed panics and had not ended after a minute.

**Cause.** `thread::spawn` panics if the system refuses. In the check of the store's atomicity, the other racer then waited at a barrier for ever, and
`run` waited for a client's thread that had died. Reading every other start showed these siblings:
- The runtime for buckets was made once, so one refusal made that and every later request of the process panic.
- A process that lists an input in a bucket panicked, and the job failed as if a file were damaged.
- A worker that could not start a user's binary failed the job, and so did a member of a checkup.
- An executor or an inspector whose thread did not start was never reaped, so each try used up another process id.
- A process went on without its watch on hung calls, and a call to a replaced mount was given up only if the first try had a thread.

**Fix.** No start panics. A thread that a command needs from the outset ends it with "cannot start a thread". Work that was only side by side for speed runs in turn.
In an attempt the worker is unfit, and any other refusal is an outage that is tried again. Every child is reaped. While a limit leaves
no thread for the log or for listing the input, a job waits and says so, as it does for a full disk.

**Test.** `a_run_ends_rightly_or_says_why_not_whichever_thread_does_not_start`, `a_process_whose_first_request_to_a_bucket_finds_no_thread_goes_on_to_use_the_bucket`
and `a_worker_that_cannot_start_a_users_binary_does_not_fail_the_job`. A preloaded library refuses the start, so they need no limit and no second user.

**Cost.** None.
