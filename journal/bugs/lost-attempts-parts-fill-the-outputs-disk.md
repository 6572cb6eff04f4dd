# The parts of a lost attempt filled the output's disk

**Harm:** a job stopped until room was made. **Status:** fixed. **Found by:** a tester of outputs and the queue.

**How it showed.** The disk held one and a half times the output. One of four members was killed while the parts were staged, and the job paused with "No space left on device" for good.

**Cause.** Each attempt stages its parts in a new folder, and nobody deleted those of earlier attempts before the job's end. `prepare` stages its files in the same way.

**Fix.** When an attempt comes to write, the leader deletes the folders of the attempts that its log has before that one. It goes by their numbers and authors, so a zombie deletes nothing of a later log's.

**Test.** `the_parts_of_a_lost_attempt_are_freed_while_the_next_one_writes`.

**Cost.** One listing of the staging folder in each later attempt that writes. Nothing is freed early of a job that an adopted copy of a store shares with its original, or once a commit has been staged, since another log may name those parts.
