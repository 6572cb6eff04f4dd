# A hand-over had only one try

**Harm:** a needless rollback. **Status:** fixed. **Found by:** a tester of checkpoints.

**How it showed.** If the leader did not hear of every stop within 3 s, the members computed on until the notice ran out.

**Cause.** The leader never renewed its order in time, and members stop once for each order.

**Fix.** A member reports the order after which it has computed on. While a member has notice, the leader then gives a new one.
Members could instead wait for as long as the order stands, but a frozen coordinator would then stop the job, which the documents rule out.
A superstep that outlasts the notice still costs a rollback, since a state exists only at a barrier.

**Test.** `a_hand_over_is_tried_again_if_the_members_have_tired_of_waiting`.

**Cost.** One more field in a report. A job that can save nothing stands still for most of a notice.
