# One worker's breakdowns failed a job whose only spare was too small and on another machine

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator's seed 4657 with `--lost-parts`, both members of a job were on one machine, and the
executors of one kept dying. The only spare, on a second machine, had too little memory to take its place. The job failed after five attempts and
lost its checkpoint on the peers. Without that spare it would have paused.

**Cause.** The spare made the cluster one of two machines, so the other member was held to share the fault and was never tried. Nor could the spare
be tried, so the job seemed to have nowhere left to go.

**Fix.** While only one worker has broken down, the job cannot spare it and no member is on another machine, it changes ranks with a member on its own.
The job pauses if the trouble stays with the worker, and fails as before if it follows the partitions.

**Test.** `one_workers_breakdowns_do_not_fail_a_job_whose_only_spare_is_too_small_and_on_another_machine`

**Cost.** None.
