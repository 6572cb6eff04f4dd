# The clients' folder was open to all under umask 000

**Harm:** security. **Status:** fixed. **Found by:** a review of the code and the manual.

**How it showed.** In a store that others can enter, anybody could then swap a client's tables or its result.

**Cause.** Python wrote there by its umask, and so did a job for a result. The store's check left that folder out.

**Fix.** No writer of Lockstep gives other users the right to write under `clients/`, and a store is refused if they have it for that folder.

**Test.** `test_no_umask_opens_the_clients_folder_to_all_and_one_that_is_open_is_refused`.

**Cost.** A store that already has such a folder is refused until `chmod` has closed it.

**What is left.** Spark writes a table with its own umask.
