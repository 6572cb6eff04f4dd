# The first member's reports fill its link

**Harm:** a needless move or rollback. **Status:** fixed. **Found by:** a reproduction of evictions on equal links, which failed now and then.

**How it showed.** Sixteen machines with links of 300 kbit/s ran a job without any fault. In 4 of 18 runs one was evicted as slow, and an earlier run had lost a worker and rolled back.
It was always the first member. That machine also made all 94 replacements of a connection to the leader.

**Cause.** The first member reports the series of supersteps for the job's history, and every report had the whole series. That is ten reports a second, of up to 512 spans of about 55 bytes, or 2 Mbit/s.
So that machine's link really was the slowest, and its connection to the leader stalled. A stall that outlasts the failure timeout loses the worker. We did not see that again, so this last step is inferred.

The reproduction blamed the machines with the most messages, and so did we at first. But the bytes were none that the detector counts, so no excuse for the job's own traffic could cover them.

**Fix.** A worker leaves out the spans that it has told the leader on the same connection and in the same term. The leader fills them in. All of 18 runs then kept every machine, with 7 replacements, none of them by the first member.

**Test.** `reports_carry_only_new_supersteps_and_still_leave_no_gap`.

**Cost.** None.
