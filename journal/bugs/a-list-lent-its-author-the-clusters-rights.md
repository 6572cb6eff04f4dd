# A list of files lent its author the cluster's rights

**Harm:** security. **Status:** fixed for lists on a disk. **Found by:** a review of the code and the manual.

**How it showed.** Another user's `list:` could name a file that only the cluster may read. The job's reason then quoted a line of it.

**Cause.** Links were checked against their owners' rights, and lists were not.

**Fix.** A list may name only what its owner may read, or what all may read if all can change it. The owner and the content are taken from one descriptor.

**Test.** `a_list_names_only_what_its_author_may_read`, and `a_list_that_every_user_can_change_names_only_files_that_all_can_read`.

**Cost.** A list is read twice. Each file in another user's list costs a few more system calls.

**What is left.** A bucket tells neither a list's author nor a user's rights, and nothing tells who has renamed a folder. Refusing every file that its folder's owner cannot read was considered and not built. It would refuse ordinary inputs, such as a service's private output in a user's folder.
