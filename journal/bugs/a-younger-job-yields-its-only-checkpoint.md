# A paused job gave its workers up to an older one although they alone had its checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 140,000 runs of the simulator (`--trace 1500043197`). Two jobs need the same two workers, one of which storage refuses
for a while. The younger has computed all its supersteps and has a checkpoint on the peers, but none in the store. It is paused, gives the workers up to the older job, and later starts over.
It takes no more than two jobs that can spare no member and each lose one. With such jobs (`--rivals`), 31 of 100 runs lost a checkpoint.

**Cause.** Of two paused jobs, the younger yields if the older could resume with its workers, which ends their executors. Only a running attempt with all of its
members could save a checkpoint, so a paused job had no way to get its newest one into the store.

**Fix.** Before it yields, the job [salvages](../../crates/control/src/job/checkpoints/salvage.rs) its checkpoint. The survivors report what they hold, and the leader names the newest checkpoint of which they
have every partition. Each saves all that it has of that, its own states and its copies, and the leader logs the checkpoint once the files hold every partition. This needs no links and no new attempt.
The members' reports repeat their files, so neither a new leader nor the loss of a member that has saved undoes anything. The checkpoint is logged even if the graph is not saved, since the lost member's
partitions cannot be, and the next attempt builds those from the input.

The older job waits for as long as any member gets on with saving, and for as long as the store takes no writes from the leader either. It waits 24 failure timeouts for members that cannot save while the store is otherwise well.
The younger job then still yields, since the only other choice is that both wait for ever.

At first the job yielded as soon as the checkpoint was logged. A member could then still be saving states that others had saved already, while its permit passed on (8 of 3,000 runs of `--rivals`). The job now lets such uploads end.

[An earlier fix](a-job-yields-its-checkpoint-to-one-that-has-none-to-lose.md) covered only an older job that has nothing to lose. Keeping the halted executors beside the older job's was not tried:
they would take memory or scratch space that the older job may need, and one more loss in all that time would take the checkpoint.

**Test.** `a_younger_paused_job_yields_before_the_store_has_its_checkpoint_and_loses_nothing`, `a_new_leader_carries_the_upload_of_a_paused_job_on_after_an_outage_of_the_store`, `the_upload_of_a_paused_job_outlasts_a_store_that_is_full`,
`a_paused_job_uploads_the_newest_checkpoint_of_which_the_workers_have_every_segment` and `an_older_job_does_not_wait_for_workers_that_cannot_save` (machines);
`a_job_that_yields_its_workers_keeps_the_checkpoint_that_they_had` (the simulator); `a_job_that_gives_its_workers_to_an_older_one_resumes_from_the_checkpoint_that_they_alone_had` (real processes).

**Cost.** The older job waits for the upload, which is up to twice the size of a checkpoint, or 24 failure timeouts for one that fails. A job whose graph was not saved needs its input to resume.
The protocol changes: orders and progress each have a new field. The log's format stays, but a checkpoint in it no longer implies a whole saved graph.
