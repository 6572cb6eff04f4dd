# An input that had crashed its listing was listed a second time

**Harm:** broken promise. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. A job was done although the process that listed its input had crashed.

**Cause.** The fix for a quick remount repeated every listing on a disk that had failed, for whatever cause.

**Fix.** A crash, a panic or a runaway of that process is now an error of another kind than a refusal, and only a refusal is tried again.

**Test.** `a_crash_in_listing_an_input_fails_only_that_job_and_a_kill_fails_none`.

**Cost.** None.
