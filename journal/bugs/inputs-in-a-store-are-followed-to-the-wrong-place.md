# An input in the store is not followed when it moves, or is followed to a path that the workers lack

**Harm:** a sound job pauses or fails. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** With a leader that alone mounts the store by an alias, queued and new jobs paused because their input had "vanished". A job of `eff07101` failed with "the input has changed" when it was resumed in an adopted copy. Both used to finish. A move also fails a migrated job that had started, and loses an input such as `store/*.tsv`. After any move, repeating the submission of a finished job says that its input has changed.

**Cause.** `crates/node/src/coordinator/relocation.rs` and `Alias` in `crates/node/src/client/places.rs` take the leader's path for the workers'. `find_move` changes the input's URL even if `find_input` gives no new fingerprint, as for a job that has ended or lacks a listing of this build. `new_url` looks for a pattern as if it were a name.

**Fix.** [No path of a user's is translated](../places.md), and Lockstep's own files are named by their paths in the store. The code that this page blames is gone. A job whose input a restore has touched is held.

**Test.** `test_a_job_waits_for_a_users_files_at_the_path_that_their_store_has_left` and `test_a_job_whose_input_a_restore_has_touched_is_held`.

**Cost.** None.
