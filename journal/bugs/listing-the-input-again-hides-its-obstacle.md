# A job whose list of input files was being made again waited without saying why, and no standby tried

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. If the leader could not reach the input, the job stayed `recovering` for as long as that lasted, although a standby could.

**Cause.** Each try at a listing is timed, but the error that was being retried was not shown as the coordinator's obstacle, which is also what gives a standby its turn.

**Fix.** It is shown. The job is `paused` with the reason, and a standby takes over. An outage of the input for all is waited for, as before a job starts.

**Test.** `a_standby_makes_the_list_of_input_files_again_if_only_the_leader_cannot_reach_the_input`.

**Cost.** None.
