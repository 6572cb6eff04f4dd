# Sound machines were evicted because the job had filled their links

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of wide clusters.

**How it showed.** With equal links and no fault, the machines that held permits to upload were evicted as "slow or lossy". On very narrow links, so were
those with a little more to send than the median one.

**Cause.** The leader took a link's delay to grow in proportion to its load. In fact it is near zero until the link is full, and then jumps. Saved bytes were
also counted when they entered a buffer and forgotten within a few supersteps, and fragments that arrived and input that was read were not counted at all.

**Fix.** `slow_links/own_traffic.rs` judges such a machine by what it carries. Files excuse it for as long as a link of half the known capacity would need for
them, and no longer than the transfer lasts. Messages excuse it if it has once kept up with half as many, carries half of that capacity, and either has more than the others or a superstep is
only a burst. Nothing excuses a machine that alone loses 5% of its packets. Messages between the workers of one machine count as files if those workers are on several hosts.

A link that messages fill from the first moment looks just like a slow one, and only a trial can tell. So `trials.rs` moves one machine at a time, and takes them back unless supersteps become faster.
No further trial begins at that pace for 120 failure timeouts or more. The workers that are out, and the count of futile moves, are in the log, and slow hosts share that budget.

**Test.** `sound_workers.rs` among the control crate's machines, whose model of the network now has queues, bursts and uploads. `--full-links` gives the simulator's links queues, which messages, uploads and fragments share,
and demands that 16, 100 and 1,000 machines all stay. The planted bug `own-traffic-is-evidence` shows that it evicts sound machines without the fix, in 4 seeds of 10.
At first 7 of 200 seeds still moved a sound machine. The leader began to count a member's files only at the end of its first window, and so missed an upload that had begun in that one.
It now counts from the member's first report. None of 800 seeds on 16 machines moves one, nor any of 20 on 100. `no_sound_machine_is_even_put_on_trial_for_the_jobs_own_files` has two of the seven.

**What failed.** Slow hosts at first left one at a time too. Three stragglers among 100 then took over 20 s and three moves instead of one. Their time for a unit of work is their own, so they leave together, and are on trial together.

**A changed test.** Since this fix, a worker that cannot reach the store leaves by a move, so `a_job_goes_on_without_a_worker_that_alone_cannot_reach_the_store` cannot always demand a second attempt.
For a while it accepted either. It now demands one move and no rollback while the job iterates, and one rollback and no move while it loads or writes.

**Cost.** A slow machine that uploads is found later. In a job so small that no link has ever carried 128 KiB in half a second, a link that turns slow without
losing packets may stay. A futile trial costs a few moves, and two slow machines cost two.

**The try on 800 workers.** Its 24 evicted machines fit this cause, since 32 permits lie on about 28 of 100 machines. But no record says that saving crossed those
links. The two reads of the store that got no answer for 20 s could explain up to half of its 86 s of loading. Only separate machines can settle either point.
