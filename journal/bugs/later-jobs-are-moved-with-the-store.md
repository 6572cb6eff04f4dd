# A job that is submitted after a move or an adoption is moved too

**Harm:** a job is done with its output in the wrong place, or never ends. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store with outputs in it was moved, or a copy was adopted. A later job was given an output under the old URL, and the coordinator was restarted.
In a bucket, a queued job was done and `wait` exited with 0, but the output lay under the new URL and the requested folder was empty. A running job paused and blamed its worker.
On a disk, a queued job waited for its token, the output of a finished job was called gone, and the same submission was refused for its "other options". Without the restart, the output is where it was asked for.

**Cause.** `find_move` in `crates/node/src/coordinator/relocation.rs` runs at every start, and never asks whether a job is older than the move.

**Fix.** `store adopt` and the first coordinator after a move record in the identity how long the log was when the store left each URL. Only jobs that were submitted before that are followed.

**Test.** `test_a_job_that_is_submitted_after_a_move_keeps_its_output`.

**Cost.** That coordinator reads the log once more, and `identity` has a further field.
