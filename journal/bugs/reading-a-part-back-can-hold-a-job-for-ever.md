# Reading a part back could hold a job for ever, or pass for a hung disk

**Harm:** a hang, or a needless change of leader. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Every read of one published part failed with an input/output error, as on a bad sector. The job stayed paused, and refused to be cancelled. In another run one part took 78 s to read. The job was paused because its folder "does not answer", and the standby deposed the leader. Both came with the reading back of parts.

**Cause.** Such an error counted as an outage without a limit, and the reading of a whole part as one call, which has 10 s.

**Fix.** A part whose reads fail for as long as a job waits for any lost part is written again. A leader's own bad mount then used up the job's five outputs, and the fix for that made a job wait for ever after any retraction. So the wait now grows eightfold with each output, from 20 s to three hours. A long reading tells the leader that it is advancing.

**Test.** `a_bad_sector_under_the_second_output_does_not_hold_the_job_for_ever`, `a_job_whose_leader_can_read_no_output_keeps_its_last_one_until_it_is_cancelled`, `a_part_on_a_bad_sector_is_written_again_but_not_for_a_passing_error` and `a_folder_is_silent_only_once_a_long_call_has_stopped_advancing`, and on real processes `audit/aimed/test_read_back.py`.

**Cost.** A job that has written its fifth output waits until that can be read. After 15 minutes a cancellation makes it fail, and a `run` fails by itself.
