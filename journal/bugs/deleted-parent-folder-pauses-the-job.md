# A job waited for ever if the folder above its output was deleted, or had been made in a bare mount point

**Harm:** hang. **Status:** a documented limit. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Deleting the folder while the job ran left it `paused` at its end, where it used to finish. So
did a mount that was away for a moment while the job claimed its output, and then came back.

**Cause.** The job knew only the identity of that one folder, so it took any other for the sign of a vanished mount.

**Fix.** It notes the identities of all folders from there up to the mount's root. A mount that vanishes takes all of them along, so if any
is still there, the others have been deleted and the output is claimed again. A mount that has come to cover them is used, unless it is
empty. A folder that has only been moved aside, to a place beside it or beside a folder above it, is still waited for.

**Cost.** None.

**Since then.** [The output's token](../output-token.md) has replaced this fix. A job that cannot find its token or its claim waits, and its status says what to do.

**The tests today.** `a_job_makes_the_folder_above_its_output_again_if_that_has_been_deleted` has become `a_job_whose_folder_above_the_output_is_deleted_makes_nothing_and_says_how_to_go_on`.
`a_folder_is_out_of_sight_if_it_has_been_moved_aside_or_its_disk_is_gone_but_not_if_it_was_deleted` has become `without_its_token_every_call_to_a_folder_is_an_outage_that_names_the_token`.
`a_folder_that_was_made_in_a_bare_mount_point_is_not_waited_for_once_the_mount_is_back` has become `under_a_mount_that_keeps_coming_and_going_no_call_acts_on_the_bare_point`.

**What was left.** A deleted folder looks like a disk that is away, so the job waits until it is submitted again. So does a job in a restored store that had been cancelled since the backup, and one whose workers may not enter the folders above its staging, as with a locked mount point.

**How it was closed.** The job still waits, as [the manual](../../docs/output.md#which-folder-it-is) says, but it [holds up no other](a-job-that-cannot-write-holds-up-the-queue.md).

**Test.** `python/tests/test_blocked_outputs.py`.
