# A link in an input lends its maker the rights of the cluster

**Harm:** security. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** Whoever could write to an input's folder could link a private file of the cluster's user into it. The reason then quoted a line, or the output held what passed for ids.

**Cause.** Every link was followed, whoever had made it.

**Fix.** Another user's link is refused if that user is known to have no right to its target. That is checked for links to files whenever they are opened, and for links to folders when the input is listed.
Links to folders are not wholly covered. One can replace a folder after the listing, and lead to files with the listed names, sizes and times. One above a file that is named by itself is not checked, and one in the path of a named folder answers only for its own target.
The reason is that an opened file does not tell which part of its path the submitter chose, and users keep private files under disks that others have linked.

**Test.** `a_link_leads_only_to_what_its_owner_may_read` and its neighbours. `a_folder_that_becomes_another_users_link_after_the_listing_is_refused` is expected to fail.

**Cost.** A listing looks at each folder twice more. A link that a former user has left to private files must be made again.
