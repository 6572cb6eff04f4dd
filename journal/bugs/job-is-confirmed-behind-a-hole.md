# A leader confirmed a job behind a hole in the log

**Harm:** lost data. **Status:** fixed as far as a store can tell, and otherwise [a documented limit](../../docs/store.md#a-damaged-log). **Found by:** a tester of the core.

**How it showed.** An old entry was deleted while the leader ran. It took a job in, and exited at its next scrub. No coordinator could then read that job.

**Cause.** An append checks only the entries next to its own.

**Fix.** A submission is logged only after a scrub that began after it arrived. The log still has one copy, so an entry that is lost later must come from a backup.

**Test.** `no_job_is_confirmed_behind_a_hole` passes, and `a_job_behind_a_hole_in_a_long_log_is_back_once_the_entry_is` asserts what the manual says.

**Cost.** A submission waits for one listing of the log, beside the look at its output. Without the bound, the leader had 103 MiB after 1,759 small jobs, against 39 MiB after the 2,912 that `eff07101` took in the same 70 s. So a longer log has only its regular scrubs.

**What is left.** The scrub without a bound was the attempt for a long log, and `dfcf1eb8` took it back. Beside its cost in memory, it stops all submissions once a listing outlasts the 30 s for which a client waits, since each new request needs a new scrub.
It would also protect little: an entry that goes just after the scrub leaves the same log, with the job behind the hole. In both cases the job is back once that entry is.
Only a second copy of each entry would serve at any length, and that is a new format of the store.

**Later.** [Each entry has since got that copy](../second-copy-of-the-log.md), so all of the above now takes the loss of both files.
