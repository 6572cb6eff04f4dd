# The simulator's seeds missed two of the planted bugs

**Harm:** test. **Status:** fixed. **Found by:** a check of the tests with planted bugs.

**How it showed.** Found during the fixes. With `checkpoint-before-the-graph` or `abandoned-checkpoint-is-resumed` planted, all 10,000 ordinary seeds and 5,000 of `--peers` passed.

**Cause.** Members wait for the word that the graph is logged before they upload a checkpoint, so the first no longer made the fault that it is named for.
The second needs reserves that return with all of a checkpoint after the job has agreed to go back behind it, but before it computes, and then a further loss. No fault aimed at that, and the check
counted a checkpoint as abandoned only once an attempt had run without it.

**Fix.** The first now gives that word too early as well, and fails 55 of 100 seeds. For the second, `--abandonment` makes that fault, and the check counts an agreement of which any member knows. It fails 35 of 100 seeds.

**Test.** `scripts/planted-bugs checkpoint-before-the-graph abandoned-checkpoint-is-resumed`

**Cost.** None.
