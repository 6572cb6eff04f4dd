# Submitting a done job again succeeded if its input had changed into one that a new job would refuse

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** After the input got other columns, a file that was still empty, or Spark's `_temporary` folder, `submit` warned
and exited with 0, so the old output passed for the answer to the new input.

**Cause.** The check used the full listing, which also judges the files, and took each refusal for "cannot tell".

**Fix.** The new operation `FindInput` gives only names, sizes and versions. The answer is "cannot tell" only if that fails, takes
over 10 s, or finds nothing at all. A folder that holds only `_temporary` has changed.

**Test.** `submitting_again_fails_for_a_changed_input_that_a_new_job_would_refuse`.

**Cost.** None.
