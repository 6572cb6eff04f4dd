# A client on the leader's mount keeps its paths, so they depend on who leads

**Harm:** a repeated submission is refused, or a job pauses without end. **Status:** fixed. **Found by:** a tester of the cluster under faults.

**How it showed.** Two coordinators mounted the store at different paths, and a client had the second of these. It submitted a job with its output in the store while the coordinator with the same path led.
The job was done. After the other coordinator had taken over, the same submission was refused, since the job "exists, with other options". It is accepted if the next leader has the same path, and in `eff07101`.
If the workers see the store only at its first URL, the job pauses instead, and says that its input has vanished. Such a job did not run in `eff07101` either.

**Cause.** `Alias::of` in `crates/node/src/client/places.rs` gives up if the leader's URL is the client's own, before it looks for the store's first URL. Under any other leader it translates the paths.

**Fix.** [No path of a user's is translated](../places.md), and Lockstep's own files are named by their paths in the store. The code that this page blames is gone.

**Test.** `test_a_repeated_submission_finds_its_job_and_its_input_under_a_leader_on_any_mount`.

**Cost.** The cluster must see a user's files at the paths that were given.
