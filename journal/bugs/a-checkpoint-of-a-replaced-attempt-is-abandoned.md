# A checkpoint that members take while their attempt is being replaced is abandoned

**Harm:** work that no status has shown is redone. **Status:** open. **Found by:** a check of the promises.

**How it showed.** Members computed on without a leader after the log had replaced their attempt, and the job then started over. [An earlier fix](a-hand-over-of-an-unseen-checkpoint-is-broken-off.md) no longer applies.

**Cause.** The entry of an attempt names its checkpoint, and abandons all later ones.

**Test.** `a_checkpoint_that_members_take_while_their_attempt_is_being_replaced_is_used` is expected to fail.
