# Runs that had been merged kept their scratch space

**Harm:** a rollback, on a tight disk. **Status:** fixed. **Found by:** `checkpoints_give_their_scratch_space_up_to_messages`, in every run after `7a988d08`.

**How it showed.** 32 MiB of messages filled a disk of 44 MiB.

**Cause.** A sorter wrote all of its runs to one file, which lasted until the last was read. So a merge took its output's space and freed none. The test's job had spilled 42.3 MB in a superstep for 36 MB
of messages. `7a988d08` made the runs smaller, which by our arithmetic added a fourth merge, and it then spilled 45.9 MB.

**Fix.** Runs that have not been merged have a file of their own, which goes with their merge. Later generations still share one.

**Cost.** A sorter that merges has a second file open.
