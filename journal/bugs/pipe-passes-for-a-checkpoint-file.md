# A named pipe in the place of a checkpoint's file paused the job

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A member could not find the file, but the leader said that it was in the store. So each member that needed it was left out as unfit, and the job did not go back to an older checkpoint.

**Cause.** The leader went by a listing, which has pipes as empty files so that an input can refuse them.

**Fix.** A saved file that is listed as empty is asked for by its name, as a member does.

**Test.** `a_pipe_in_the_place_of_a_checkpoint_file_costs_that_checkpoint_and_no_worker` (machines).

**Cost.** None, since no saved file is empty.
