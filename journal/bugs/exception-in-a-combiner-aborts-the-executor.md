# An exception in a combiner or in `along_edge` aborted the executor while a vertex was sending

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job's reason was only that the program had aborted, and the exception's message was lost.

**Cause.** Such an exception unwinds, and the callbacks through which a library sends did not allow that.

**Fix.** The callbacks and `compute` are `extern "C-unwind"`. A compiled library has unwinding tables and nothing to clean up. Catching the
exception in the callback would have let a loop that sends go on for ever.

**Test.** `test_an_exception_while_a_vertex_sends_fails_the_job_with_its_message`.

**Cost.** None. The interface keeps its version.
