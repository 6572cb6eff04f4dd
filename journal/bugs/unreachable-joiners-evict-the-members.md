# New workers that could not reach a job's members got those members evicted

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** A job ran on two workers, and three more joined that reached the leader, the store and each other, but not those two. The move failed, and evictions took members and joiners alike.
After 40 seconds only the joiners were left, and they ran from superstep 0, although the old members were alive and had the checkpoint.

**Cause.** The blame for a broken link went by witnesses and by the fewest evictions. It did not know that one end had the job's state and the other had nothing.

**Fix.** The leader remembers the members of the last attempt that made all of its links. If those reach each other, and at least two of them (or the only one) cannot reach [newcomers](../../crates/control/src/job/health/newcomers.rs),
all those newcomers go at once, provided that the job can go on without them. That holds for spares as well as for joiners. Otherwise the blame goes as before.

**Test.** `joiners_that_cannot_reach_the_members_go_at_once_however_many_they_are`, `a_newcomer_is_not_blamed_for_a_member_that_is_cut_off_from_others_too`. On real processes the job above now redoes no superstep.

**Cost.** Such a job keeps the side that it had, even if the other is larger. It stands still for about two failure timeouts whenever it tries those workers again, which it does ever more rarely.
