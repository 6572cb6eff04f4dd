# A job that killed its workers held up the queue, and an unreadable file cost sound workers

**Harm:** lost time. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** A job whose workers kept dying whole was tried again for ever, and later jobs waited behind it. And up to three workers left, one after another, for input bytes that the store had lost.

**Cause.** A lost worker never counted against a job. The leader's own look at an input read only its metadata, so the file seemed sound.

**Fix.** A job that has lost members without notice in twelve attempts, and has not advanced meanwhile, yields its workers to any job that waits. It never fails, since the losses may be none of its doing.
It regains its place after as long as it has been stuck, which is kept between 24 and 120 failure timeouts. A count of three once [cost an urgent job its priority](urgent-job-loses-its-claim-on-workers.md).
A stalled job now yields even if it has lost all its members. Before, its backoff never began then, and so lasted as long as any other job waited.

A member that waits for storage says which bytes it has not been served. The leader reads those itself, and blames the member only if that gets through.

**Test.** `a_job_whose_workers_keep_dying_lets_the_next_job_pass_and_is_tried_again` and the two tests after it in `scheduling.rs`.
For the file, `a_worker_that_waits_for_a_file_stays_until_the_leader_can_read_the_same_bytes`, and on real processes `the_leader_tries_the_very_read_that_a_worker_waits_for_before_it_blames_that_worker`.

**Cost.** A job with that much bad luck waits for two to ten minutes, if another wants workers. A new leader counts from zero. Reports have one more field.
