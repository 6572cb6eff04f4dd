# One small Parquet file crashed every coordinator that took the lead

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A schema that was nested thousands deep overflowed the stack of the leader, then of the standby, and then of
each new coordinator. None lived long enough to cancel the job.

**Cause.** Coordinators ran the decoders of input files in their own process, after the job was in the log. The Parquet library
builds a schema by recursion.

**Fix.** A child process, the inspector, now lists inputs. The job fails if it crashes, panics, or passes a limit on memory or
processor time. If it is killed or stands still, that counts as an outage, and later jobs go ahead. Executors meet such files too,
so every reader also walks a footer's schema first, and refuses one that is 100 deep or whose paths would take over 128 MiB. A
first version of that walk trusted the types that fields declare, which the library ignores, so a false type could hide the deep
part.

**Test.** `a_parquet_schema_that_is_too_deep_or_too_large_fails_its_job_wherever_it_is_met`,
`a_field_of_a_false_type_cannot_hide_a_deep_schema`, `a_crash_in_listing_an_input_fails_only_that_job_and_a_kill_fails_none`,
`a_crash_a_panic_a_growing_heap_and_an_endless_loop_are_lasting_faults`, and the fuzz target `hostile`.

**Cost.** A job starts two short processes on its coordinator, and each opens its own connections to a bucket. A listing must fit
in half of the coordinator's memory, and in 4 GiB.
