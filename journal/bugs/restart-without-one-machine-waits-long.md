# After a restart of everything, a job waited long for a machine that it did not need

**Harm:** a needless wait. **Status:** fixed. **Found by:** a reviewer of the fixes for health.

**How it showed.** The coordinator and four workers got SIGTERM, and one machine never returned. The job resumed after 18 s, where the last release took 6 s.

**Cause.** A new leader that had heard no member assumed that the job had computed through the whole outage, up to a quarter of its logged work, and waited that long for the newest local checkpoint.
It did so even if the returning disks showed where the job had stopped.

**Fix.** If the disks make a checkpoint whole, the stake is the supersteps from there to the newest file, at the pace that the log last recorded.

**Test.** `a_machine_that_stays_away_after_a_restart_of_everything_costs_a_long_job_no_long_wait`.

**Cost.** None. The job still waits for the wave of returning workers, which takes 5 s, and for as long as the work since its protected checkpoint took.
