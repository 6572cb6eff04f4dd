# Another user who made a store's folder first could run code as the user who then started a cluster on it

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The other user made the folder, open to all, with a secret of their own. `lockstep cluster` adopted both, and its workers ran that user's program.

**Cause.** Any file named `secret` was believed, whoever owned it or its folder.

**Fix.** Whenever a process reads the secret, it checks the store's root, the secret and the cluster's folders. It refuses one that all users can write to, a secret that all can read, and one that belongs to another user who has not shared it with one of its groups. Root is no stranger, nor is the user that a network mount maps the process to. An empty folder of ours that is open to all, such as a new tmpfs, is made private instead.

**Test.** `a_store_that_every_user_can_write_to_is_refused_and_one_for_a_group_is_not`, `another_users_folder_is_trusted_only_if_it_is_shared_with_a_group_of_ours`, and `a_private_folder_is_refused_if_every_user_can_write_to_it`.

**Cost.** A store on a mount that shows every file as readable by all is refused, unless a folder above it keeps others out.
