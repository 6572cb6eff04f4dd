# A copy that was over 45 s late could put `_SUCCESS` over the next job's output

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of [an earlier fix](repeated-copy-marks-the-next-jobs-output.md).

**How it showed.** A server read the marker's source and then stalled. The leader tried again after 45 s, or its successor did at once. The job ended, a reader took the output away, and the next job began to publish. The first copy then marked those parts as whole.
A late part could likewise lie beside the next job's parts, and a late eraser could replace one.

**Why no condition can stop it.** A bucket judges a condition by the present state of the one key that is written. `_SUCCESS` must be absent just before our marker, and it must be absent while the next job publishes.
The server sees the same state both times, so a request that may succeed at the first may succeed at the second. A placeholder to match by its version would itself be `_SUCCESS`, and a condition on the source is checked when that is read.

**Fix.** Every write into an output can either be recalled, or keeps the next job out until it has been answered. [The decision](../late-copies.md) has the options.

- On S3, a completion needs its upload, which it uses up, and which an abort takes away. So `_SUCCESS`, the first part, the files of a prepared graph, erasers and claims are all written as uploads.
- Google, Azure and an S3 server that cannot do that get plain copies. Each is *announced* by a file beside the claims before it is sent, and that file is deleted once the provider has answered every try. No job takes a folder that has one.

**Test.** `crates/store/tests/store/late_copies.rs`, `a_marker_or_a_claim_that_reaches_the_server_after_its_job_has_ended_is_not_made` and `a_folder_is_not_used_again_while_a_lost_leaders_copy_may_still_reach_it`.

**Cost.** On S3 such a file takes about twelve round trips instead of three. Elsewhere it takes two more. There, a leader that dies while it publishes, or a copy whose connection breaks, leaves an announcement that a person must remove before the folder is used again.

**Limit.** An announced copy can still land in its own folder after a reader has emptied that. It then lies alone, beside its announcement, and `wait` reports the output as damaged.
