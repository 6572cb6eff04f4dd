# SIGTERM just after its start killed a coordinator or a worker, and one that came blocked was never heard

**Harm:** broken promise. **Status:** fixed. **Found by:** the audit.

**How it showed.** Found during the fixes. The audit sent SIGTERM 8 ms after starting a coordinator, which did not exit with 0.

**Cause.** The handler was installed only after the options had been parsed and logging set up, and for a worker after a look at its scratch folder. A signal that the
launcher had blocked stayed blocked.

**Fix.** The handler is the first thing that the program installs, and the signal is then unblocked. No program can act before its first instruction, but a launcher can now
close that gap too, by blocking the signal.

**Test.** `a_process_that_is_given_notice_before_it_has_read_its_options_exits_with_success`. It sends the signal blocked, since no other way is free of a race.

**Cost.** None.
