# A new store was readable by every user if another command came before the first coordinator

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** After `doctor`, the submission of a program, or a worker with its scratch in the store, the store's folder had mode 0755.

**Cause.** Only the write of the secret made the folder private.

**Fix.** The doctor and the worker make it private too. A client uploads a program only once the store has named a leader, and never makes the folder.

**Test.** `a_new_store_is_private_whichever_command_comes_first`.

**Cost.** None.
