# A recovery had no room to plan beside its checkpoint

**Harm:** a job paused for five minutes with all its workers. **Status:** fixed. **Found by:** CI.

**How it showed.** Eight workers with the least scratch space that admits the job lost two machines. When two new ones had joined, a survivor had "too little scratch space for 16 partitions", which it had held before. That happened in the one run of the test on a busy host, and in all four of a script with the same steps.

**Cause.** A worker lets checkpoints fill all the scratch space that its executor's last plan did not take. The next plan took a little more. Checkpoints gave way only to messages, and never while an attempt was to restore them.
The leader tries the same workers again only after 60 failure timeouts.

**Fix.** Pages ask for the room too, in an attempt that resumes. The checkpoint that it resumes from gives way if the store has it, and is then read from there.

**Test.** `a_checkpoint_that_is_being_restored_gives_way_only_once_the_store_has_it`, and `a_quarter_of_the_machines_is_spread_over_the_rest_or_waited_for_if_their_disks_are_too_small`, which is unchanged.

**Cost.** An attempt that does not fit anyway can wait 20 s for an upload before it says so.

**A second cause.** The job still paused in 3 of 9 runs on a busy host, after all checkpoints had gone. Admission had counted on all spare memory for the pages that scratch has no room for, and had kept an eighth more for a recovery.
But the plan left 40 MiB of slack unused, and took its own buffers from the pages' memory. So the pages held 13 to 20 MB where their estimate needed 17 to 31, and a first plan that only just fitted left a recovery no margin.
The plan of a recovery now takes up to half of the slack for them. The same steps then passed 6 runs of 6, in which the new workers' scratch peaked at 50 to 62 MiB of 76, and no worker's memory passed 141 MiB of 155.
