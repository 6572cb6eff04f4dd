# SIGTERM while its handler was being installed killed the process, or was lost

**Harm:** broken promise. **Status:** fixed. **Found by:** the check of the promises.

**How it showed.** Found during the fixes. Of 236 workers that got SIGTERM as soon as they had a socket, 123 died of it and 3 ran on.

**Cause.** [The earlier fix](sigterm-at-the-start-kills-the-process.md) installed the handler first, but that takes several steps. Before `sigaction` the signal
killed, and just after it the handler had no action to run yet.

**Fix.** The signal is blocked from the first statement of `main` until the handler is complete, so it stays pending. Other commands get their mask back.

**Test.** `a_process_that_is_given_notice_while_it_installs_its_handler_exits_with_success`, which sends the signal on either side of `sigaction`.

**Cost.** None.
