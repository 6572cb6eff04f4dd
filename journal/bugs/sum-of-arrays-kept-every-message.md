# `sum(messages)` kept a copy of every array until the call ended

**Harm:** failed job. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A hub with 1.5 million messages of 32 floats ran out of memory. So did any loop that handed an array to a function.

**Cause.** An array that might get a second name was moved to memory that lasted for the whole call.

**Fix.** An array is freed with its last reference.

**Test.** `test_arrays_in_a_loop_take_no_memory_that_lasts_for_the_call`. The generated programs must also end with no reference left.

**Cost.** None beyond that of counting references.
