# The simulator blamed a leader for not counting a worker that joined after its decision

**Harm:** test. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In one run a job failed for memory just as a larger worker joined, which the log had never counted. The simulator called that needless.

**Cause.** It took note of a leader's workers when the leader began to write an entry. But a leader now first looks for a hole in the log, and the worker joined during that look.

**Fix.** It takes note of them when the look begins, which is in the step of the decision.

**Test.** The check itself. The run failed before and passes now.

**Cost.** None.
