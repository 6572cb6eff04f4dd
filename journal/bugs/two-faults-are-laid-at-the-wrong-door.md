# A job that kills its workers holds up the queue, and an unreadable file costs sound workers

**Harm:** lost time. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** A job whose workers keep dying whole is tried again for ever, and later jobs wait behind it. And up to three workers leave, one after another, for input bytes that the store has lost.

**Cause.** A lost worker never counts against a job. The leader's own look at an input reads only its metadata, so [the file seems sound](../evictions-that-were-examined.md).

**Fix.** None yet. Counting losses against a job once cost an urgent job its priority. The second case needs the member to say which range it waits for.

**Test.** `a_job_whose_workers_keep_dying_lets_the_next_job_pass` and `a_worker_stays_if_nobody_can_read_the_file_that_it_waits_for`, which are expected to fail.

**Cost.** None.
