# Evictions for broken links lost a checkpoint that the evicted workers could have saved

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** Four workers split into two halves, which both reached the leader and the store. After 20 seconds the job evicted one half, which had the only copies of some states, and ran from superstep 0.
So it did after a minute in which no worker reached any other. No process had died.

**Cause.** Evicted members hand their states on as donors, which takes the very links that are broken. Nothing made use of the store, which all of them still reached.

**Fix.** Before it goes on without members that are cut off, a job [asks all members what they hold](../../crates/control/src/job/checkpoints/rescue.rs), unless it knows that the rest have every state.
If they have not, it pauses and salvages the checkpoint, and the next attempt resumes from that.

**Test.** `members_that_are_cut_off_from_each_other_save_the_checkpoint_before_evictions_would_lose_it`, `evictions_that_leave_the_job_all_of_its_checkpoint_do_not_wait_for_the_store`,
`members_that_are_cut_off_and_cannot_save_hold_the_job_up_only_for_a_while`. On real processes the split job went back 45 supersteps, and not 1,345.

**Cost.** Such a job pauses for as long as the upload of its states and their copies takes, or for 24 failure timeouts if its members cannot save. It [tries the links again](salvage-outlasts-the-outage.md) meanwhile.
