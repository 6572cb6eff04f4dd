# A user's program that hung anywhere but in a vertex's call or the master step could hold its job for ever

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** An aggregator whose function looped on a sum that only arises at the barrier kept its job `running`, whatever `--vertex-timeout` was. So did a Rust program that blocked in `new`, `Output::columns`, `Datum::encode` or a restore, or that slept in a combiner.

**Cause.** The guard saw only stints and the items of a parallel map. The barrier's folds and `new` were in neither. The items of a parallel map included the engine's own loading and writing, so they had no limit outside the supersteps, and their sleep was not counted.

**Fix.** A chore is now exactly the work that calls the program: building it, moving its data, aggregating, and writing its values. Each has the same limit in every phase, and its sleep counts. Every wait for a peer or for scratch within one is marked as a wait, and reading from the store lies outside. A chore within a vertex's call no longer restarts that call's clock.

**Test.** `a_program_that_hangs_outside_the_calls_of_its_vertices_fails_its_job_too` and `a_program_that_hangs_in_a_restore_fails_its_job`.

**Cost.** A program whose `new` takes longer than `--vertex-timeout` now needs that option raised.
