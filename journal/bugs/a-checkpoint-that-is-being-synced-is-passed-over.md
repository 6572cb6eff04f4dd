# A checkpoint that is being synced as the executors die is passed over

**Harm:** one interval of work is redone. **Status:** open. **Found by:** `bench/loss-costs`.

**How it showed.** All executors of an `sssp` were killed at superstep 23, and it resumed from 2 although every disk had a newer file.

**Cause.** A segment is reported after its sync, or after a second. The leader chooses from the reports that it has, and the next attempt abandons the rest. A test of the state machines shows this, but it is not proved to be what happened in that run.

**Fix.** None yet. Workers would report segments that are on their way, and the leader would wait for a report from each live member after the failure.

**Test.** `a_checkpoint_that_is_being_synced_as_the_executors_die_is_resumed_from` is expected to fail.
