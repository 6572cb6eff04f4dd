# A client on a third mount of an earlier release's store names its files by the leader's alias

**Harm:** a job pauses without end. **Status:** fixed. **Found by:** a tester of moved stores.

**How it showed.** `eff07101` had founded a store, and had given it two aliases. After the upgrade, the workers saw the first URL, the leader had one alias, and a client had the other. A job whose output lay in the store paused without end.
It is done before `09bf4d9a`, and in a new store. In `eff07101` it does not start.

**Cause.** Such a store keeps format 3 in its identity for good, so [the fix for other stores](a-client-sends-files-to-the-leaders-alias.md) leaves it out, even if it has never moved.

**Fix.** [No path of a user's is translated](../places.md), and Lockstep's own files are named by their paths in the store. The code that this page blames is gone.

**Test.** `test_own_files_work_on_any_mount_and_a_users_path_stays_as_given`.

**Cost.** The cluster must see a user's files at the paths that were given.
