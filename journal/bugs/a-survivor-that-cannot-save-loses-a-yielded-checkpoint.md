# A paused job yields its checkpoint if the store refuses one survivor, although another could save it

**Harm:** starting over. **Status:** open. **Found by:** the simulator.

**How it showed.** Found during the fixes, in about one of 5,000 runs of `--rivals`, such as seed 1820029606 at `b6c5fd0`. Two jobs each lose a worker and pause, and the store then
refuses one survivor of the younger for a minute. After 24 failure timeouts that job yields its workers to the older one, and later starts over. The answer is right.

**Cause.** In [a salvage](a-younger-job-yields-its-only-checkpoint.md), each survivor saves only what it holds itself. The wait is bounded, so that the older job does not wait for ever.

**Fix.** None has been tried. The refused worker could be a donor in one more attempt, as [a worker with notice](a-halt-sends-a-needed-leaver-away.md) is, and the others would then save its states.

**Test.** `a_survivor_that_the_store_refuses_hands_its_states_to_one_that_can_save_them` is expected to fail.

**Cost.** None.
