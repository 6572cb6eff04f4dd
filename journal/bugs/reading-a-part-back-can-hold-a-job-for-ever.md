# Reading a part back can hold a job for ever, or pass for a hung disk

**Harm:** a job that never ends and cannot be cancelled, or a false pause and a change of leader. **Status:** open. **Found by:** a tester of the core.

**How it showed.** Every read of one published part failed with an input/output error, as on a bad sector. The job stayed paused, never wrote the part again, and refused to be cancelled.

In another run the disk answered every read, but one part took 78 s in all. After 10 s the job was paused because its folder "does not answer". After 50 s the standby deposed the leader, and began to read again.

**Cause.** `has_other_checksum` takes such an error for an outage, and outlasts it without a limit. `Silence` counts the reading of a whole part as one call, which has 10 s.

**Test.** `test_p409_a_part_on_a_bad_sector_does_not_hold_its_job_for_ever` and `test_p302_a_disk_that_answers_every_read_is_not_said_to_hang` are expected to fail.
