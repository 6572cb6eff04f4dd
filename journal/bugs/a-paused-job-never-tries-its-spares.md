# A job that paused for an outage never tried its spares

**Harm:** the job never ends. **Status:** fixed before any release. **Found by:** seeds 925 and 1227 of the simulator.

**How it showed.** A job on three workers paused and tried the same three again, fifty times over, although two of the cluster's workers could reach each other.

**Cause.** One member was cut off, and a link between the other two was broken. All three then heard nobody, which [passes for an outage](a-lasting-partition-of-most-workers-never-pauses.md).
The job replaced such members only all at once, and never if they were all of its members.

**Fix.** After its pause, a job whose cluster has a free worker blames the ends of the broken links as usual. In a true outage that costs needless evictions, which run out.

**Test.** `a_job_whose_three_members_all_hear_nobody_tries_its_spares`.
