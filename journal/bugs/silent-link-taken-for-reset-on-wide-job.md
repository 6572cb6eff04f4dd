# On a wide job, a worker that was cut off could cost a second attempt before it was evicted

**Harm:** broken promise. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator's seed 1621000001 with `--workers 2000 --sharing`, a worker was cut off
from all its peers just after a barrier, and complained a failure timeout later. The job tried again with the same members, and
evicted it only 6 s later. No checkpoint was lost.

**Cause.** A link counts as silent, rather than reset, if the member that complains has not advanced for three quarters of the
failure timeout. The coordinator measures that from the report of the advance, which on a wide job comes up to a heartbeat interval
late. Here it came 1 s late, and the coordinator's clock ran a tenth slow, so a stall of 5.1 s counted as 3.67 s.

**Fix.** The time by which a report may be late is taken off the stall that is required. An eviction that could cost the
checkpoint on the peers is still put off as before.

**Test.** `a_wide_job_tells_a_silent_link_from_a_reset_one_although_its_members_report_late`.

**Cost.** A link that is reset, and cannot be replaced, late in a long superstep already cost a worker instead of a retry. That now begins earlier, by a
millisecond for each member and at most a fifth of the failure timeout: after 2.95 s instead of 3.75 s on 800 workers.
