# A job on S3 aborted other programs' uploads below its output

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Spark's pending results, at any depth under the output, were aborted because their names began with `part-`.

**Cause.** Such uploads were taken for those of an earlier job.

**Fix.** A job aborts uploads only if all lie directly in its output and are named exactly like its own parts. Any other means that the
output is in use, and the job is refused with the upload's name and id. S3 does not show an upload's metadata, so one with exactly such a
name cannot be told from an earlier job's.

**Test.** `an_output_in_which_another_program_is_uploading_is_refused_and_nothing_is_aborted`.

**Cost.** An abandoned upload of another program blocks the output until somebody aborts it.
