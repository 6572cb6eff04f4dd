# A client names its files by the leader's mount, which a move has retired

**Harm:** a job pauses without end. **Status:** fixed. **Found by:** a tester of moved stores.

**How it showed.** A store was moved on its server, which also retired the path of another machine's mount. The leader then ran with that path, and saw the new one too. The client and the workers had the new one.
A job whose files lay in the store paused without end. It is done without the move, and in `eff07101`.

**Cause.** `Alias::of` in `crates/node/src/client/places.rs` takes a beacon's URL as it is if the identity does not list it, as it does not a retired one.

**Fix.** [No path of a user's is translated](../places.md), and Lockstep's own files are named by their paths in the store. The code that this page blames is gone.

**Test.** `test_own_files_work_on_any_mount_and_a_users_path_stays_as_given`.

**Cost.** The cluster must see a user's files at the paths that were given.
