# A Rust program that read its standard input hung its job

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** The job stood still until it was cancelled.

**Cause.** An executor's standard input is its channel to the worker, so the program took the worker's orders and waited for more.

**Fix.** The executor moves the channel to another descriptor before it builds the program, and leaves it an empty input.

**Test.** `a_program_finds_its_standard_input_empty`.

**Cost.** None.
