# A cluster that was shut down worker after worker lost a checkpoint that the store could have had

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Both members of a job got SIGTERM, and the two spares 2 s later. The store needed 2.6 s for a checkpoint, but the job broke the upload off
after 1 s and handed its states to the spares. They spent their own notice on reading the graph, and 4,500 supersteps were lost.

**Cause.** This was a regression. [The shorter wait for the store](donors-get-their-turn-too-late.md) took no account of how the upload was getting on. Also, members that got notice while they loaded
were given 15 s to finish that, and no salvage followed.

**Fix.** Members report how much of their snapshot they have written. If the pace so far, and the time that earlier checkpoints took, say that the upload will end within 15 s of the notice, the job waits
until a second after it should have ended. The pace is taken up to the last headway, so an upload that gets stuck soon makes way for donors.
If the members are loading and no worker without notice could take their states, the job pauses after a second, and they salvage the checkpoint.

**Test.** `an_upload_goes_on_when_its_job_stops_for_leavers`, `leavers_do_not_wait_for_the_store_if_other_workers_stay` and
`members_that_all_get_notice_while_they_load_save_the_checkpoint_that_they_hold`.

**Cost.** If an upload fails late, donors may be left as little as 3 s. Headway is counted in whole partitions that have been handed to the store's writer, so a job's first upload still gets only the shorter wait
if its time goes to one partition or to the final sync. A member's report has one more field.
