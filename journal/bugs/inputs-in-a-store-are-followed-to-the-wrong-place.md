# An input in the store is not followed when it moves, or is followed to a path that the workers lack

**Harm:** a sound job pauses or fails. **Status:** open. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** With a leader that alone mounts the store by an alias, queued and new jobs paused because their input had "vanished". A job of `eff07101` failed with "the input has changed" when it was resumed in an adopted copy. Both used to finish. A move also fails a migrated job that had started, and loses an input such as `store/*.tsv`. After any move, repeating the submission of a finished job says that its input has changed.

**Cause.** `crates/node/src/coordinator/relocation.rs` and `Alias` in `crates/node/src/client/places.rs` take the leader's path for the workers'. `find_move` changes the input's URL even if `find_input` gives no new fingerprint, as for a job that has ended or lacks a listing of this build. `new_url` looks for a pattern as if it were a name.

**Test.** `test_workers_find_their_input_although_the_leader_has_another_path_to_the_store`, `test_a_queued_jobs_input_moves_with_its_store` and `test_a_finished_job_can_be_submitted_again_after_its_store_has_moved` are expected to fail.
