# An interpreted call gets all of a hub's edges at once

**Harm:** a job fails under the advised memory. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** One page had 12 million in-links, and the program skipped every vertex with a thousand or more. Under the advised memory it failed with "the program ran out of its worker's memory". Compiled, it was done with less.

**Likely cause.** `put_extras` copies all edges of a vertex into its call if the program reads edges anywhere, and does not ask for room. The advice has no term for the largest degree.

**Test.** `test_the_advice_is_enough_for_an_interpreted_program_that_skips_a_hub` is expected to fail. It runs only with `--runxfail`.
