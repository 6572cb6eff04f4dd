# The status could name one superstep too many if every process restarted at the end

**Harm:** a wrong figure, until the members reported. **Status:** fixed. **Found by:** reading the code.

**How it showed.** The last checkpoint is named for the superstep after the last, which never runs. A job that resumed from it showed that number, and then fell by one.

**Cause.** `JobStatus::shown_superstep` corrects the number only if the leader knows the last superstep, from a report or from the log. If every process restarted before the halt was logged, it had neither.

**Fix.** A checkpoint proves only that the superstep before it has run. A leader that has heard no member, and finds a checkpoint beyond all that the log, the history and the workers' notes tell, shows that earlier superstep.
It names no such checkpoint until a member reports. A mark on the final checkpoint would have been exact, but a worker that restarts does not open its segments, and their names are stored.

**Test.** `a_restart_of_every_process_just_after_the_halt_shows_no_superstep_after_the_last`.

**Cost.** If that checkpoint was not the final one, the status is one superstep behind until the members report. The history and the log of that rollback still give the checkpoint's own number.
