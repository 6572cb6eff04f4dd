# An input in the store is not followed when it moves, or is followed to a path that the workers lack

**Harm:** a sound job pauses or fails. **Status:** open. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** With a leader that alone mounts the store by an alias, queued and new jobs paused because their input had "vanished". A job of `eff07101` failed with "the input has changed" when it was resumed in an adopted copy. Both used to finish. A move also fails a migrated job that had started, and loses an input such as `store/*.tsv`. After any move, repeating the submission of a finished job says that its input has changed.

**Cause.** `crates/node/src/coordinator/relocation.rs` and `Alias` in `crates/node/src/client/places.rs` take the leader's path for the workers'. `find_move` changes the input's URL even if `find_input` gives no new fingerprint, as for a job that has ended or lacks a listing of this build. `new_url` looks for a pattern as if it were a name.

**Fix.** No file is moved away from a URL that the store still has, and a client that has the store's first URL translates nothing. Globs are followed. An input without a listing is recognised by its fingerprint under its old names, and one that is not recognised keeps its URL.

**Test.** `test_workers_find_their_input_although_the_leader_has_another_path_to_the_store`, `test_a_queued_jobs_input_moves_with_its_store` and `test_a_finished_job_can_be_submitted_again_after_its_store_has_moved`.

**Cost.** None.

**What is left.** After an upgrade a job has no listing that can be read. If a restore has also changed the times of its files in the store, and they are not all Python's tables, nothing shows that they are the same, and the job fails. The log has only a sum of hashes, into which the lost times have gone, so without a listing no rule can tell the job's files from others of the same sizes.
Another build's listing does have those times, and using them has not been tried.
A move from a disk into a bucket keeps no times at all. An input of over 1 GiB or 8,192 files has no hash of its content, and one that lies partly outside the store is not compared by it. Such a job keeps its old path, and pauses until its files are there.
`test_a_job_without_a_listing_outlives_a_restore_that_rounds_its_inputs_time` is expected to fail.
