# `lockstep run` did not notice that a child had died if its parent ignored SIGCHLD

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A coordinator that was killed was not started again, and the command waited in silence.

**Cause.** An ignored SIGCHLD is inherited, and the kernel then reaps children without telling their parent.

**Fix.** Every process restores the signal's default when it starts.

**Test.** `run_restarts_a_killed_coordinator_although_its_parent_ignored_sigchld`.

**Cost.** None.
