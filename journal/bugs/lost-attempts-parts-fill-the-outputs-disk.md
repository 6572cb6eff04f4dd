# The parts of a lost attempt fill the output's disk

**Harm:** a job stops until room is made. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** The disk held one and a half times the output. One of four members was killed while the parts were staged, and the job paused with "No space left on device" for good.

**Likely cause.** Each attempt stages its parts in a new folder, and nobody deletes those of earlier attempts before the job's end. `prepare` stages its files in the same way.

**Test.** `test_the_parts_of_a_lost_attempt_make_room_for_the_next` is expected to fail. It runs only with `--runxfail`.
