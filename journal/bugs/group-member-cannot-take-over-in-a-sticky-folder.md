# A job failed when another user of the group took over, if its output lay directly in a folder such as `/tmp`

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The new leader found the job's folders owned by the last one's user, and refused them as a
stranger's.

**Cause.** The guard against planted folders trusted only this user and root.

**Fix.** It also trusts a folder that its group may write to, if this process's own new files belong to that group and may be written by it.

**Test.** `folders_that_a_member_of_the_group_has_made_for_an_output_in_a_public_place_are_used`.

**Cost.** None.
