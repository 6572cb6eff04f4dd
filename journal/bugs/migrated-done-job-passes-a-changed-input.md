# After a migration, a repeated submission passed a changed input

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job was done under `2fdcd74`, and its input was corrected. After `store migrate` the same `submit` and `wait` exited with 0.

**Cause.** The job had lost its fingerprint, and a missing one was only a warning.

**Fix.** A done job gets its fingerprint [as an open one does](migrated-job-reads-a-changed-input.md), and a repeated submission that cannot be compared fails.

**Test.** `no_job_answers_for_an_input_that_has_changed_before_or_after_the_migration`.

**Cost.** The migration lists each old job's input.
