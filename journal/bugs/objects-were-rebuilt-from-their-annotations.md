# Values and messages were rebuilt from their annotations

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** A `Counter` under `dict[str, int]` came back as a `dict`, whose `update` replaces counts. A dataclass lost each attribute that was no field. An array of `uint32` came back as `int64`, and no longer wrapped. `run_uncompiled` agreed with all of these.

**Cause.** Between calls a datum was kept as the numbers and strings that its annotation names, and a new object of the annotated class was made of those.

**Fix.** [Objects are now kept as they are](../kept-objects.md), as their pickles. A bare `numpy.ndarray` whose integers the output would round fails the job.

**Test.** `test_the_engine_keeps_a_programs_objects_through_a_loss` and `test_an_uncompiled_run_keeps_a_programs_objects`.

**Cost.** Programs with objects take 1.2 to 2.3 times as long.
