# Another user could read or replace a job's staged parts

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** In a folder such as `/tmp`, the other user made `.NAME.lockstep` first and swapped a part, which got `_SUCCESS`. Staged
parts could also be read beside an output of mode 0700.

**Cause.** Folders that existed were used whoever owned them, and new ones followed the umask.

**Fix.** Others get no rights in the staging folder, and the group none if the output keeps it out. The folder of claims must not be a link.
Where anybody may add names, it and the output must belong to the job's user or to root, and the output's owner is checked again with each
link.

**Test.** `folders_that_a_stranger_has_made_for_an_output_in_a_public_place_are_refused`,
`a_link_in_place_of_the_folder_of_claims_is_refused` and `a_staging_folder_is_no_more_open_than_its_output_and_no_write_makes_it_again`.

**Cost.** Workers of other users must share a group with the coordinator. An output folder directly in `/tmp` that another user owns is
refused, even for root.
