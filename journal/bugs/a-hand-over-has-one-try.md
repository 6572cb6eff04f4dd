# A hand-over has only one try

**Harm:** a needless rollback. **Status:** open. **Found by:** a tester of checkpoints.

**How it showed.** If the leader does not hear of every stop within 3 s, the members compute on until the notice runs out.

**Cause.** `Mover::order_departure` never renews its order, and members stop once for each order.

**Fix.** None yet. Members should wait while a live leader renews the order.

**Test.** `a_hand_over_is_tried_again_if_the_members_have_tired_of_waiting` is expected to fail.
