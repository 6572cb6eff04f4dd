# The simulator excused any rollback after two losses or any damage

**Harm:** test. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A rollback behind the newest checkpoint on the peers passed whenever two workers were missing from the attempt, whatever they had held and whoever had left them out.

**Cause.** The check counted missing members, and did not know where the copies were.

**Fix.** It now knows which executors have had a sound state of each partition. A rollback passes only if all those of some partition are missing, and none of them is one that no fault has struck or cut off and that the leader has heard all along. The second condition is waived after damage to a copy, of which the leader cannot know. Each checkpoint in the store must be as new as the job was when the one before was logged, and no job that has run may fail for memory. The runs with copies now also have tight memory, losses in pairs, silent pairs and outages of the whole network.

**Test.** `every_promise_holds_in_five_thousand_runs_whose_faults_aim_at_copies_and_moves`. The exact check found four more bugs: in [the fallback](fallback-was-dropped-after-one-loss.md), [the coordinator's guess](a-cautious-guess-gave-the-checkpoint-up.md), [leavers](leavers-were-dropped-with-the-only-copies.md) and [evictions](a-refused-worker-was-evicted-with-the-only-copies.md).

**Cost.** None.
