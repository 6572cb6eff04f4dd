# The simulator's seeds missed two of the planted bugs

**Harm:** test. **Status:** fixed. **Found by:** a check of the tests with planted bugs.

**How it showed.** Found during the fixes. With `checkpoint-before-the-graph` or `abandoned-checkpoint-is-resumed` planted, all 10,000 ordinary seeds and 5,000 of `--peers` passed.

**Cause.** Members wait for the word that the graph is logged before they upload a checkpoint, so the first no longer made the fault that it is named for.
Why no seed shows the second is not established.

**Fix.** The first now gives that word too early as well, and fails 55 of 100 seeds. The second is judged by the tests of the recovery crate, which catch it. The simulator still does not.

**Test.** `scripts/planted-bugs checkpoint-before-the-graph abandoned-checkpoint-is-resumed`

**Cost.** None.
