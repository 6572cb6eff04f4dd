# Reading a part back could hold a job for ever, or pass for a hung disk

**Harm:** a hang, or a needless change of leader. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Every read of one published part failed with an input/output error, as on a bad sector. The job stayed paused, and refused to be cancelled. In another run one part took 78 s to read. The job was paused because its folder "does not answer", and the standby deposed the leader. Both came with the reading back of parts.

**Cause.** Such an error counted as an outage without a limit, and the reading of a whole part as one call, which has 10 s.

**Fix.** A part whose reads fail for as long as a job waits for any lost part is written again, once. A tester of this fix found that a leader's own bad mount otherwise used up the job's five outputs. A long reading tells the leader that it is advancing.

**Test.** `a_part_on_a_bad_sector_is_written_again_but_not_for_a_passing_error` and `a_folder_is_silent_only_once_a_long_call_has_stopped_advancing`, and on real processes `audit/aimed/test_read_back.py`.

**Cost.** A job that has written its output again for any reason waits on such a part, until it can be read.
