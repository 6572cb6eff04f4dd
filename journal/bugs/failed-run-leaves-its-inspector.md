# A command that ended while it listed an input left a process behind for a moment

**Harm:** broken promise. **Status:** fixed. **Found by:** the end-to-end tests under load.

**How it showed.** After a `run` whose store could not be made, its inspector was now and then still running. The test was loosened to allow that.

**Cause.** Only the kernel ended the inspector, once its parent was gone.

**Fix.** Every command kills its inspectors before it exits, and waits for them.

**Test.** `a_run_whose_processes_cannot_serve_fails_with_their_reason` again allows no process after the command.

**Cost.** A command whose inspector hangs in a mount ends a second later.
