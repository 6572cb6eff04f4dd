# `run` that was interrupted after the commit reported `cancelled`, and left parts in the output

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The cancellation was rightly refused. After 10 s `run` killed its cluster, and made up the state.

**Cause.** `Runner::cancel` had one deadline for every case.

**Fix.** Once the cancellation is refused, `run` says so and waits for the job's end. A second signal still stops it at once. If the log has
not confirmed a cancellation, the report says `failed`, and that the output may hold parts.

**Test.** `a_run_that_is_interrupted_after_its_commit_finishes_the_job`.

**Cost.** An interrupted `run` may take as long as its output needs.
