# A client on another mount takes an unchanged input for changed

**Harm:** a sound output is reported as out of date. **Status:** fixed. **Found by:** a tester of the cluster under faults.

**How it showed.** A client mounted the store at another path than the cluster, and the job's input lay in the store. The job was done, with the right answer.
Every repetition of its submission exited with 1 and said that the input had changed, although nothing had. It takes no fault, and does not happen to a client that has the store's first URL or a link to it.
In `eff07101` such a job never started.

**Cause.** `Alias::translate` has the leader list the input by the cluster's paths. But `submit` in `crates/node/src/client/mod.rs` compares that with the client's own listing, and a fingerprint covers the files' paths.

**Fix.** [No path of a user's is translated](../places.md), and Lockstep's own files are named by their paths in the store. The code that this page blames is gone.

**Test.** `test_a_repeated_submission_finds_its_job_and_its_input_under_a_leader_on_any_mount`.

**Cost.** The cluster must see a user's files at the paths that were given.
