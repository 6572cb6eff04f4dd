# `lockstep run` never exited if a `tee` read its output

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `lockstep run ... 2> >(tee log)` finished its job and then hung.

**Cause.** The shell makes `tee` a child of the command. The supervisor waited until it had no child left, and `tee` waited for the end of the command's output.

**Fix.** The supervisor waits only for the process groups that it has started.

**Test.** `run_does_not_wait_for_a_child_that_it_has_inherited`.

**Cost.** None.
