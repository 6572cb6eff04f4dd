# A link in an input lends its maker the rights of the cluster

**Harm:** security. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** Whoever could write to an input's folder could link a private file of the cluster's user into it. The reason then quoted a line, or the output held what passed for ids.

**Cause.** Every link was followed, whoever had made it.

**Fix.** Whenever a file is opened, each link in its path is checked against that file, and another user's is refused if that user is known to have no right to it.
The first fix checked links to folders only as the input was listed, so a file that was named by itself, as in `inbox/day/secret.csv`, was still read.

**Test.** `a_link_leads_only_to_what_its_owner_may_read` and its neighbours.

**Cost.** An open takes one more system call, and a few for each name in a path that has links. Whoever keeps a private input below another user's link gives the real path.
The [links that lead to a store](a-store-below-another-users-link-is-refused.md) are exempt.

**The listing is checked too.** The first fix checked only the opening of a file. A listing then went through such a link, and a refusal could name a private file or table. `check_listed` applies the same rule to each
file that is wanted, and `another_users_link_to_a_private_table_matters_only_if_a_file_behind_it_is_read` shows it.
