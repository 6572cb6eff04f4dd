# A panic in an operation's thread was never answered

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was found by reading. A job whose listing or claim had panicked would have kept its turn for ever, and held
up the queue.

**Cause.** `Operations::start` delivered an outcome only if the operation returned.

**Fix.** A panic in listing an input now ends the inspector, and fails that job. Any other is answered as an outage, since a write
may or may not have happened. The job then shows the reason and gives up its turn.

**Test.** `an_operation_that_panics_is_answered` and `a_crash_a_panic_a_growing_heap_and_an_endless_loop_are_lasting_faults`.

**Cost.** None.
