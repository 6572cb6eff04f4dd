# On a busy machine the guard could charge a call with what its thread did afterwards

**Harm:** broken promise. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading the guard. No job was seen to fail in this way, but a sound program with a short `--vertex-timeout` could have.

**Cause.** The guard first asks which call a thread is in, and then reads that thread's CPU time. If the guard was held up in between, the time included all that the thread had computed since the call returned.

**Fix.** The guard asks for the call again after it has read the time, and drops the reading if the call has ended.

**Test.** `a_call_is_not_charged_with_what_its_thread_does_afterwards`.

**Cost.** None.
