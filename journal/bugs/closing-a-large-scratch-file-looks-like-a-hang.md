# Closing a large scratch file could make a sound worker seem unfit

**Harm:** broken promise. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading; it was not brought about on a real disk. Since [closing is timed](some-calls-to-a-dead-mount-were-not-timed.md), a slow disk that took twelve failure timeouts to free a file's blocks would have cost its worker the executor.

**Cause.** One call freed the whole file, so its time had no bound.

**Fix.** The file is cut down by 256 MiB at a time before it is closed, and each step is a call of its own.

**Test.** `a_large_file_is_freed_in_steps_before_it_is_closed`.

**Cost.** One system call for each 256 MiB of scratch.
