# A client on another mount takes an unchanged input for changed

**Harm:** a sound output is reported as out of date. **Status:** open. **Found by:** a tester of the cluster under faults.

**How it showed.** A client mounted the store at another path than the cluster, and the job's input lay in the store. The job was done, with the right answer.
Every repetition of its submission exited with 1 and said that the input had changed, although nothing had. It takes no fault, and does not happen to a client that has the store's first URL or a link to it.
In `eff07101` such a job never started.

**Cause.** `Alias::translate` has the leader list the input by the cluster's paths. But `submit` in `crates/node/src/client/mod.rs` compares that with the client's own listing, and a fingerprint covers the files' paths.

**Fix.** None yet. A client that has translated the input could ask the leader for its present files, as it does for an input that it cannot list.

**Test.** `test_a_repeated_submission_finds_its_input_in_the_store_unchanged` is expected to fail on another mount.

**Cost.** None so far.
