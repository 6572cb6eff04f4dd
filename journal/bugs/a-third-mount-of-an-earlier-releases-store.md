# A client on a third mount of an earlier release's store names its files by the leader's alias

**Harm:** a job pauses without end. **Status:** open. **Found by:** a tester of moved stores.

**How it showed.** `eff07101` had founded a store, and had given it two aliases. After the upgrade, the workers saw the first URL, the leader had one alias, and a client had the other. A job whose output lay in the store paused without end.
It is done before `09bf4d9a`, and in a new store. In `eff07101` it does not start.

**Cause.** Such a store keeps format 3 in its identity for good, so [the fix for other stores](a-client-sends-files-to-the-leaders-alias.md) leaves it out, even if it has never moved.

**Fix.** None yet. A client cannot tell a first URL that the store has left from one that only other machines have. [The leader would have to say so](a-client-follows-a-leader-to-a-retired-url.md).

**Test.** `test_a_client_on_a_third_path_names_files_by_the_first_url` is expected to fail.

**Cost.** None so far.
