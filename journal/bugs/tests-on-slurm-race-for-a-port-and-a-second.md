# Tests on Slurm lost a port before its daemon had started, or named an end time that had just passed

**Harm:** test. **Status:** fixed. **Found by:** tests that failed on a busy host.

**How it showed.** A `slurmd` exited with "Address already in use", so its node never became idle. In the same run, `test_the_time_limit_cancels_the_job` failed because `scontrol` answered "Invalid time specified".

**Cause.** The tests released each port once they had learnt its number, and any process could then be given it. `scontrol` turns `EndTime=now` into a whole second, which Slurm refuses if the next has begun.

**Fix.** `free_port` keeps the port bound without listening, which reserves it for a server that sets `SO_REUSEADDR`. The test of the time limit asks until Slurm takes the time. The assertions are unchanged.

**Test.** The same tests.

**Cost.** None.
