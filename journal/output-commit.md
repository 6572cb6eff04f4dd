# Committing the output

**Problem.** `_SUCCESS` must mean a whole answer, and nothing may change after it. The hard case is a
process that sleeps through the end of its job, and wakes when a later job has the same folder. No check
that it made before sleeping helps, so its next operation must be harmless by itself.

**Choice.** The only operation on the output folder is a create-only copy out of the job's staging, and the
staging is deleted before the job ends. Writing `_SUCCESS` with a put would be simpler, but a sleeper could
then mark tomorrow's half-written folder as complete. So the marker is staged and copied too, and each try
at staging it has a new name, so that a late put cannot bring back the one that the log names.

The marker is staged while members write. From the last part to `done` there are then eight sequential steps:
the commit entry, the parts (64 at a time), the marker, the published entry, deleting the staging, the claim
and their empty folder, and the ended entry. `_SUCCESS` appears with the third. On a local disk, with one-byte
parts, `seconds.write` was 5 to 7 ms for 16 workers and 0.23 to 0.47 s for 1,000. It has not been timed on a bucket.

[A later change](output-names.md) publishes the first part alone, and lists the folder three times.
[Another](finishing.md) replaces the copies of the other parts on S3.

**The claim** is written under the job's key, and then all claims are listed. One create-only claim object
would pick a winner at once, but a sleeper's delete of it would release another job's. When two racers see each
other the higher key fails, and the lower waits two seconds for it to go.

**Found while working it through.**

- A loser must not withdraw its claim straight away. It may be a deposed coordinator whose successor has won
  with that same claim. It logs the failure first, which a deposed one cannot.
- A job that is cancelled while its claim is being written must wait for that put, or the delete overtakes it.
- The winner must not tidy up staging folders that have no claim. A listing is not atomic, so a sleeper could
  see a later job's staging without its claim.
- Executors are stopped at the commit entry rather than after publishing. Their parts are durable by then,
  and stopping ends the upload of a snapshot that nobody will need.
- A submission is checked against the folder before it is logged, so that the usual mistake is refused and
  leaves no job. Only a race gets as far as a failed job.

**Tested** by freezing the leader before each of its operations from submission to the end. A standby finishes
the job, the folder is emptied and given to a later job, and the sleeper's operation then takes effect.

**Limits.**

- A part that was lost after the commit used to fail the job. [It is now written again](bugs/part-lost-after-the-commit-fails-the-job.md).
- A committed job whose output store refuses it is `paused`, and fails after 15 minutes. If even its first part is refused, it can be cancelled.
- A sleeper can leave a stale claim or a staged file *beside* the folder. The next job that wins the claim
  deletes both.
- If a store applied a duplicate of a part's upload after the staging's deletion, a sleeper could publish that
  one part. It could not publish `_SUCCESS` unless the marker's own put were duplicated as late.
