# A migrated job answered for an input that had been replaced

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job that had started under `cfb7f4f` or `2fdcd74` ran again after the migration, and was done with the ranks of newer files.

**Cause.** The migration dropped what those logs knew of the input, and the coordinator listed it afresh.

**Fix.** The migration compares the present files with the old fingerprint, or in format 0 their times with the job's start. If they are unchanged, it logs this version's fingerprint. Otherwise, or if it cannot look, the job fails and says why. Format 0 has no count of files, so it cannot show that one of several was deleted before the migration.

**Test.** `no_job_answers_for_an_input_that_has_changed_before_or_after_the_migration`.

**Cost.** A store of those two releases must be migrated on a machine that sees the inputs.
