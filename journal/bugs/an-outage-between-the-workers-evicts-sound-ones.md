# An outage between the workers evicts sound ones

**Harm:** a job is narrower for a while. **Status:** fixed. **Found by:** a tester of the fixes; the simulator showed the cause.

**How it showed.** The network between all workers was down for one or two failure timeouts, while the leader still heard them. Up to eight workers were then evicted, although the guarantees say that a shared silence accuses nobody.
The simulator's outages had always done so, but it checked only that the checkpoint survived.

**Cause.** A silence counted as shared only if the leader had missed most members. Broken links were otherwise excused only if they would cost several machines and the job had a checkpoint on the peers.
A member names only the first peer that it misses, so all complaints pointed at the first few, which then looked like a fault that most peers confirm.

**Fix.** A member now reports whether it hears any other machine. If most hear none, that is a shared silence too, and the same members try again, twice at most.
The old report could not show this, since a member that misses most of its peers says the same as one that is starting.

Of 300 seeds of the simulator's `--outage`, 46 had evictions before, and 18 have now. Seventeen of those are jobs on two machines or two workers. In the last, one worker's link also failed the second attempt, after most others were back.

**Test.** `an_outage_between_the_workers_that_the_leader_does_not_share_costs_no_worker`.

**Cost.** If most workers stay cut off from each other, evictions begin two attempts later. Between only two machines an outage is still one broken link, and costs one of them.
